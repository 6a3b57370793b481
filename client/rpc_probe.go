package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"
)

const (
	// minUploadRate is in bytes per second, and maxUploadDuration is the server's timeout for reading a request.
	minUploadRate     = 4 << 10
	maxUploadDuration = time.Minute
	// maxUploadFrameSize bounds an HTTP/2 frame. A server acknowledges only whole frames, and its silence fails the connection.
	maxUploadFrameSize = 4 << 10
)

var errSilentNode = errors.New("the server has answered neither the request nor /healthz")

// probeNode runs beside a pending request to serverURL, until ctx ends, and calls handleProgress for each answer to a
// probe. HTTP/2 pings do not suffice: HTTP/1.1 has none, and a proxy answers them itself.
func (a *authorizedClient) probeNode(ctx context.Context, handleProgress func(), pool *http.Transport, serverURL string) {
	probe, err := http.NewRequestWithContext(ctx, http.MethodHead, serverURL+"/healthz", nil)
	for err == nil {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pingInterval):
		}
		if response, err := pool.RoundTrip(probe); err == nil {
			response.Body.Close()
			handleProgress()
		}
	}
}

func (a *authorizedClient) getResponseTimeout() time.Duration {
	if len(a.options.FallbackURLs) > 0 {
		return watchFailoverTimeout
	}
	return watchStartTimeout
}

// getUploadDuration returns how long a probe may wait behind the body of request. The reads of that body do not show its
// progress, since the transport and the socket buffer it.
func getUploadDuration(request *http.Request) time.Duration {
	return min(time.Duration(max(request.ContentLength, 0)/minUploadRate)*time.Second, maxUploadDuration)
}

// sendWithProbes returns the prepared response to request, or errSilentNode. While it waits for over failoverTimeout, later
// requests go to another URL. It probes only for a request without a deadline, and not during the body of a stream.
func (a *authorizedClient) sendWithProbes(pool *http.Transport, request *http.Request, serverURL string) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer time.AfterFunc(failoverTimeout, func() { a.addresses.Avoid(serverURL) }).Stop()
	handleProgress := func() {}
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		timeout := pingInterval + a.getResponseTimeout() + getUploadDuration(request)
		timer := time.AfterFunc(timeout, func() { cancel(errSilentNode) })
		defer timer.Stop()
		handleProgress = func() { timer.Reset(timeout) }
		// probeContext lacks the trace of request, which must not see the connections of probes.
		probeContext, stopProbes := context.WithCancel(context.Background())
		var probes sync.WaitGroup
		probes.Go(func() { a.probeNode(probeContext, handleProgress, pool, serverURL) })
		defer probes.Wait()
		defer stopProbes()
	}
	request = request.WithContext(ctx)
	if request.ContentLength > maxUploadFrameSize {
		request.Body = uploadBody{request.Body}
	}
	response, err := pool.RoundTrip(request)
	if err == nil {
		if !isStream(response) {
			// The answer to a probe can wait behind this body, on the same connection or link.
			response.Body = progressBody{response.Body, handleProgress}
		}
		response, err = prepareBody(ctx, response)
	}
	if err != nil {
		defer cancel(nil)
		if errors.Is(context.Cause(ctx), errSilentNode) {
			err = errSilentNode
		}
		return nil, err
	}
	response.Body = observedBody{response.Body, func() { cancel(nil) }}
	return response, nil
}

// progressBody calls handleProgress before each Read, so after the headers and after each chunk.
type progressBody struct {
	io.ReadCloser
	handleProgress func()
}

func (b progressBody) Read(buffer []byte) (int, error) {
	b.handleProgress()
	return b.ReadCloser.Read(buffer)
}

// uploadBody returns at most maxUploadFrameSize bytes from each Read, which the transport sends as one frame.
type uploadBody struct{ io.ReadCloser }

func (b uploadBody) Read(buffer []byte) (int, error) {
	return b.ReadCloser.Read(buffer[:min(len(buffer), maxUploadFrameSize)])
}
