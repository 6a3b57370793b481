package client

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

const (
	// raceStep is the wait for a response before a probe of its node, for that before a probe of another, and for that again
	// once the other has answered.
	raceStep = 500 * time.Millisecond
	// maxRivalProbeCount bounds the handshakes that one request adds. A load balancer may select the lost node once.
	maxRivalProbeCount = 3
	// knockProbeInterval gives a knock's wait of 10 s one probe, since a whole waiting room sends them. P8 allows no longer interval.
	knockProbeInterval = 6 * time.Second
)

var errLostNode = errors.New("the node answers neither the request nor /healthz, whereas another connection answers")

func sendProbe(ctx context.Context, pool *http.Transport, serverURL string) (status int, err error) {
	probe, err := http.NewRequestWithContext(ctx, http.MethodHead, serverURL+"/healthz", nil)
	if err != nil {
		return 0, err
	}
	response, err := pool.RoundTrip(probe)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}

// sendUntilNodeLoss is RoundTrip. Unless request is an upload, or a knock at the only URL, it calls cancel, that of its context, with errLostNode if awaitNodeLoss finds one.
// It calls handleHealthy, possibly after its return, whenever the node has answered a probe.
func (a *authorizedClient) sendUntilNodeLoss(pool *http.Transport, request *http.Request, serverURL string, cancel context.CancelCauseFunc, handleHealthy func()) (*http.Response, error) {
	raceContext, endRace := context.WithCancel(context.Background())
	defer endRace()
	startRace := sync.OnceFunc(func() {
		firstDelay, interval := raceStep, 2*raceStep
		if strings.HasSuffix(request.URL.Path, rollcallv1connect.GuestServiceWatchAdmissionProcedure) {
			if len(a.addresses.ListURLs()) == 1 { // The rival probes would add a waiting room's handshakes to an overloaded server.
				return
			}
			firstDelay, interval = knockProbeInterval, knockProbeInterval
		}
		if getUploadDuration(request) == 0 && a.awaitNodeLoss(raceContext, pool, serverURL, firstDelay, interval, handleHealthy) {
			cancel(errLostNode)
		}
	})
	return pool.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { go startRace() }})))
}

// awaitNodeLoss runs beside a request that has a connection of pool and no response. It returns true once a new connection has
// overtaken a probe of serverURL, which neither a slow link nor a slow request explains, and false when ctx ends. Later
// requests then use that connection.
func (a *authorizedClient) awaitNodeLoss(ctx context.Context, pool *http.Transport, serverURL string, firstDelay, interval time.Duration, handleHealthy func()) bool {
	for delay := firstDelay; (clock.System{}).Sleep(ctx, delay) == nil; delay = interval {
		unanswered, markAnswered := context.WithCancel(ctx)
		go func() {
			defer markAnswered()
			// If its connection fails, so does the request.
			if status, _ := sendProbe(unanswered, pool, serverURL); status == http.StatusOK {
				handleHealthy()
			}
		}()
		if a.raceProbe(unanswered, pool, serverURL) {
			return true
		}
	}
	return false
}

// raceProbe reports whether another connection has answered well before the end of unanswered.
func (a *authorizedClient) raceProbe(unanswered context.Context, pool *http.Transport, serverURL string) (isLost bool) {
	urls := slices.DeleteFunc(a.addresses.ListURLs(), func(url string) bool { return url == serverURL })
	if len(urls) == 0 {
		urls = []string{serverURL}
	}
	answers := make(chan func(), maxRivalProbeCount)
	for count := 0; ; count++ {
		select {
		case <-unanswered.Done():
			return false
		case adoptRival := <-answers:
			if isLost = (clock.System{}).Sleep(unanswered, raceStep) == nil; isLost {
				adoptRival()
			}
			return isLost
		case <-time.After(raceStep):
		}
		if count < maxRivalProbeCount {
			rival, rivalURL := a.newPool(), urls[count%len(urls)]
			defer a.closeIfReplaced(rival)
			go func() {
				if status, _ := sendProbe(unanswered, rival, rivalURL); status == http.StatusOK {
					answers <- func() { a.pool.CompareAndSwap(pool, rival); a.addresses.Prefer(rivalURL) }
				}
			}()
		}
	}
}
