package auth

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"
	"golang.org/x/sync/singleflight"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// minFetchInterval bounds the requests that tokens with unknown keys cause at the provider.
	minFetchInterval = time.Second
	// maxKeyAge is the age at which the keys are fetched again, so that a withdrawn key stops working.
	maxKeyAge = 5 * time.Minute
	// maxRefreshWait is how long a token that verifies under an old key waits for that fetch. It is
	// far below limits.ResumeGrace, so a provider that hangs costs no device its membership.
	maxRefreshWait = 500 * time.Millisecond
	// MonitorProviders waits monitorInterval after a fetch that succeeded, and monitorRetryInterval after one that
	// failed.
	monitorInterval      = 30 * time.Second
	monitorRetryInterval = 5 * time.Second
	fetchTimeout         = 5 * time.Second
	maxDocumentSize      = 1 << 20
)

// provider caches the signing keys of one OIDC provider. While it is down, the last keys stay in use.
type provider struct {
	settings config.OIDC
	clock    clock.Clock
	logger   *slog.Logger
	client   *http.Client

	// fetches runs one fetch at a time.
	fetches singleflight.Group
	cache   atomic.Pointer[keyCache]
	// fetchCount counts the fetches that have begun to send requests.
	fetchCount atomic.Uint64
	// requestSave follows each fetch that succeeds.
	requestSave func()
}

// keyCache is the provider's keys and the outcome of the last fetch. It is immutable.
type keyCache struct {
	// keys, refusals and fetchedAt are from the last fetch that succeeded.
	keys      []jose.JSONWebKey
	refusals  []string
	fetchedAt clock.Time
	// fetchNumber, attemptedAt and failure are from the last fetch.
	fetchNumber uint64
	attemptedAt clock.Time
	failure     error
}

func newProvider(settings config.OIDC, clock clock.Clock, logger *slog.Logger, requestSave func()) *provider {
	p := &provider{settings: settings, clock: clock, logger: logger, requestSave: requestSave, client: &http.Client{
		// Fetches are 30 s apart, so an idle connection would only hold goroutines.
		Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, DialContext: tcp.Dial, ForceAttemptHTTP2: true, DisableKeepAlives: true, TLSHandshakeTimeout: fetchTimeout},
		CheckRedirect: func(request *http.Request, previous []*http.Request) error {
			if len(previous) > 5 {
				return errors.New("more than 5 redirects")
			}
			return config.CheckSecureURL(request.URL.String())
		},
	}}
	p.cache.Store(&keyCache{})
	return p
}

// findKey returns nil if verify accepts one of the provider's keys.
func (p *provider) findKey(ctx context.Context, verify func(jose.JSONWebKey) bool) error {
	cache := p.cache.Load()
	if slices.ContainsFunc(cache.keys, verify) {
		if p.clock.Now().Sub(cache.fetchedAt) < maxKeyAge {
			return nil
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, maxRefreshWait)
		defer cancel()
	}

	// A fetch that began before the token arrived may lack its key.
	for earlierCount := p.fetchCount.Load(); ; {
		isFetched := false
		select {
		case result := <-p.startFetch(cache):
			cache = result.Val.(*keyCache)
			isFetched = cache.failure == nil
		case <-ctx.Done():
		}
		switch {
		case slices.ContainsFunc(cache.keys, verify):
			return nil
		case !isFetched:
			return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, minFetchInterval, "the server cannot fetch the keys of its OIDC provider")
		case cache.fetchNumber > earlierCount:
			return refuseToken("no key of the OIDC provider verifies the token")
		}
	}
}

// startFetch starts a fetch of the keys, or joins the one that is running. The result's value is a *keyCache.
func (p *provider) startFetch(previous *keyCache) <-chan singleflight.Result {
	return p.fetches.DoChan("", func() (any, error) { return p.refreshKeys(previous), nil })
}

// refreshKeys returns a cache that is newer than previous. It waits out minFetchInterval instead of
// skipping the fetch, so that the first token under a new key is never refused.
func (p *provider) refreshKeys(previous *keyCache) *keyCache {
	if cache := p.cache.Load(); cache != previous {
		return cache
	}
	// The fetch serves every waiting caller, so no caller's context ends it.
	ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
	defer cancel()
	_ = p.clock.Sleep(ctx, previous.attemptedAt.Add(minFetchInterval).Sub(p.clock.Now())) // fetchKeys reports an ended ctx.
	fetchNumber := p.fetchCount.Add(1)
	encodedKeys, err := p.fetchKeys(ctx)

	if err != nil && previous.failure == nil {
		p.logger.Warn("cannot fetch the keys of the OIDC provider", "issuer", p.settings.Issuer, "error", err)
	}
	next := p.changeCache(func(cache *keyCache) {
		cache.fetchNumber, cache.attemptedAt, cache.failure = fetchNumber, p.clock.Now(), err
		if err == nil {
			cache.keys, cache.refusals = decodeKeySet(encodedKeys)
			cache.fetchedAt = cache.attemptedAt
		}
	})
	if err == nil {
		p.requestSave()
	}
	return next
}

// changeCache replaces the cache with a changed copy, and returns that. It may call change again.
func (p *provider) changeCache(change func(*keyCache)) *keyCache {
	for {
		previous := p.cache.Load()
		next := *previous
		if change(&next); p.cache.CompareAndSwap(previous, &next) {
			return &next
		}
	}
}

func (p *provider) fetchKeys(ctx context.Context) ([]json.RawMessage, error) {
	var discovery struct {
		Issuer  string `json:"issuer"`
		KeysURL string `json:"jwks_uri"`
	}
	if err := p.fetchDocument(ctx, strings.TrimSuffix(p.settings.Issuer, "/")+"/.well-known/openid-configuration", &discovery); err != nil {
		return nil, fmt.Errorf("discovery: %w", err)
	}
	if discovery.Issuer != p.settings.Issuer {
		return nil, fmt.Errorf("discovery: the provider's issuer is %.200q, and %s.issuer must equal it", discovery.Issuer, p.settings.GetTable())
	}
	var keySet struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if err := p.fetchDocument(ctx, discovery.KeysURL, &keySet); err != nil {
		return nil, fmt.Errorf("jwks_uri: %w", err)
	}
	// A gateway can send an error document with status 200. Only an empty list withdraws every key.
	if keySet.Keys == nil {
		return nil, fmt.Errorf(`jwks_uri: GET %s: the document has no "keys" member`, discovery.KeysURL)
	}
	return keySet.Keys, nil
}

func (p *provider) fetchDocument(ctx context.Context, url string, target any) error {
	if err := config.CheckSecureURL(url); err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := p.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: status %d", url, response.StatusCode)
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxDocumentSize)).Decode(target); err != nil {
		return fmt.Errorf("GET %s: expected at most %d bytes of JSON: %w", url, maxDocumentSize, err)
	}
	return nil
}
