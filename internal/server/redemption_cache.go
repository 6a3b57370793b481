package server

import (
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	redemptionCacheDuration = 10 * time.Minute
	// maxCachedRedemptionCount is the burst of serverRedemptionRate. Each takes under 2 KiB.
	maxCachedRedemptionCount = 20_000
)

// redemptionCache has the recent responses of RedeemGuestLink, so that a client that has lost one takes no second use of its link.
// It is safe for concurrent use.
type redemptionCache struct {
	clock clock.Clock
	mutex sync.Mutex
	// byKey has the running and the successful redemptions, and successes has the latter, oldest first.
	byKey     map[[sha256.Size]byte]*cachedRedemption
	successes []*cachedRedemption
}

type cachedRedemption struct {
	key [sha256.Size]byte
	// finished is closed once the other fields are final. response is nil after a failure.
	finished  chan struct{}
	response  *pb.RedeemGuestLinkResponse
	expiresAt clock.Time
}

func newRedemptionCache(processClock clock.Clock) *redemptionCache {
	return &redemptionCache{clock: processClock, byKey: map[[sha256.Size]byte]*cachedRedemption{}}
}

// redeemOnce calls redeem, unless an equal request with a request_id has succeeded. It waits for one that is running. linkID is
// that of the verified secret.
func (c *redemptionCache) redeemOnce(ctx context.Context, linkID string, request *pb.RedeemGuestLinkRequest,
	redeem func() (*pb.RedeemGuestLinkResponse, error),
) (*pb.RedeemGuestLinkResponse, error) {
	switch size := len(request.RequestId); size {
	case 0:
		return redeem()
	case limits.RedemptionIDSize:
	default:
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "request_id has %d bytes, expected 0 or %d", size, limits.RedemptionIDSize)
	}
	key := sha256.Sum256([]byte(string(request.RequestId) + linkID + request.RoomId + "\x00" + request.Name))
	for {
		cached, isNew := c.ensureRedemption(key)
		if isNew {
			return c.runRedemption(cached, redeem)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-cached.finished:
			if cached.response != nil {
				return cached.response, nil
			}
		}
	}
}

func (c *redemptionCache) ensureRedemption(key [sha256.Size]byte) (cached *cachedRedemption, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for now := c.clock.Now(); len(c.successes) > maxCachedRedemptionCount || len(c.successes) > 0 && c.successes[0].expiresAt <= now; {
		delete(c.byKey, c.successes[0].key)
		c.successes[0], c.successes = nil, c.successes[1:]
	}
	if isNew = c.byKey[key] == nil; isNew {
		c.byKey[key] = &cachedRedemption{key: key, finished: make(chan struct{})}
	}
	return c.byKey[key], isNew
}

func (c *redemptionCache) runRedemption(cached *cachedRedemption, redeem func() (*pb.RedeemGuestLinkResponse, error)) (response *pb.RedeemGuestLinkResponse, err error) {
	defer func() { // A panic counts as a failure.
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if response != nil && err == nil {
			cached.response, cached.expiresAt = response, c.clock.Now().Add(redemptionCacheDuration)
			c.successes = append(c.successes, cached)
		} else {
			delete(c.byKey, cached.key)
		}
		close(cached.finished)
	}()
	return redeem()
}
