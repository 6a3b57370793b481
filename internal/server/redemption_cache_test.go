package server

import (
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestRedemptionCacheRepeatsOnlyARecentSuccessOfAnEqualRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, requestID := newRedemptionCache(clock.NewRuntime()), make([]byte, limits.RedemptionIDSize)
		var callCount atomic.Int32
		redeemLink := func(linkID, name string, requestID []byte) string {
			response, _ := cache.redeemOnce(t.Context(), linkID, &pb.RedeemGuestLinkRequest{Name: name, RequestId: requestID}, func() (*pb.RedeemGuestLinkResponse, error) {
				time.Sleep(time.Millisecond)
				if number := callCount.Add(1); number > 1 {
					return &pb.RedeemGuestLinkResponse{UserId: strconv.Itoa(int(number))}, nil
				}
				return nil, errors.New("the first call fails")
			})
			return response.GetUserId()
		}
		expectGuest := func(description, actual, expected string) {
			if actual != expected {
				t.Errorf("%s has got guest %q, expected %q", description, actual, expected)
			}
		}
		var concurrent sync.WaitGroup
		for range 10 {
			concurrent.Go(func() { redeemLink("link", "Ana", requestID) })
		}
		concurrent.Wait()
		expectGuest("a repetition", redeemLink("link", "Ana", requestID), "2")
		expectGuest("another link", redeemLink("other", "Ana", requestID), "3")
		expectGuest("another name", redeemLink("link", "Ben", requestID), "4")
		expectGuest("a request without an ID", redeemLink("link", "Ana", nil), "5")
		expectGuest("its repetition", redeemLink("link", "Ana", nil), "6")
		expectGuest("a short ID", redeemLink("link", "Ana", requestID[1:]), "")
		time.Sleep(redemptionCacheDuration)
		expectGuest("a late repetition", redeemLink("link", "Ana", requestID), "7")
		for index := range maxCachedRedemptionCount + 10 {
			redeemLink("link", strconv.Itoa(index), requestID)
		}
		if count := len(cache.byKey); count > maxCachedRedemptionCount+1 {
			t.Errorf("the cache has %d redemptions, expected at most %d", count, maxCachedRedemptionCount+1)
		}
	})
}
