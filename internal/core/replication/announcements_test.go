package replication

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// retryBootstraps runs ticks for duration, retries each failed bootstrap, and returns the announcements by room hash. Nobody answers.
func (s *transcript) retryBootstraps(duration time.Duration) map[string]int {
	countByHash := make(map[string]int)
	for range duration / tickInterval {
		s.SetTime(s.now.Add(tickInterval))
		if s.Tick(); s.ready != nil {
			for _, result := range s.Ready().Bootstraps {
				s.BootstrapRoom(result.Room, result.UserID, nil)
			}
		}
		for _, sent := range s.TakeFrames() {
			for _, encoded := range sent.Frames {
				frame := &pb.ReplicationFrame{}
				if err := proto.Unmarshal(encoded, frame); err != nil {
					s.t.Fatal(err)
				}
				for _, message := range frame.Messages {
					countByHash[string(message.GetAnnouncement())]++
				}
			}
		}
	}
	return countByHash
}

func (s *transcript) bootstrapNewRoom(hash string) {
	s.BootstrapRoom(s.AddRoom(fmt.Sprintf("!%s:a", hash), []byte(hash), roster.New(nil), s, nil), "@u:a", nil)
}

func TestAnnouncementsDoNotGrowWithTheWaitingBootstraps(t *testing.T) {
	const roomCount, peerCount, duration, expectedMaxCount = 6000, 2, 20 * time.Second, 20*2000 + 2
	s := newTranscript(t)
	for index := range roomCount {
		s.bootstrapNewRoom(fmt.Sprint(index))
	}
	s.retryBootstraps(repeatBurstDuration)

	countByHash, totalCount := s.retryBootstraps(duration), 0
	for _, count := range countByHash {
		totalCount += count
	}
	if totalCount > expectedMaxCount || totalCount < expectedMaxCount-2*peerCount || len(countByHash) != roomCount {
		t.Errorf("%d announcements named %d rooms in %v, expected just under %d for all %d rooms", totalCount, len(countByHash), duration, expectedMaxCount, roomCount)
	}
	s.bootstrapNewRoom("new")
	if count := s.retryBootstraps(tickInterval)["new"]; count != peerCount {
		t.Errorf("a new room was announced %d times in its first tick, expected %d", count, peerCount)
	}
}

func TestSingleBootstrapRepeatsItsAnnouncementWithoutDelay(t *testing.T) {
	s := newTranscript(t)
	s.bootstrapNewRoom("single")
	if count := s.retryBootstraps(2*announceInterval + tickInterval)["single"]; count != 6 {
		t.Errorf("the room was announced %d times, expected 3 rounds to 2 servers", count)
	}
}
