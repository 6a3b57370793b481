package simulation

import (
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestOnlyADeviceInACallPassesTheConnectionLimitWithABareHello(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		time.Sleep(limits.LostJoinTimeout)
		readAnswer := func(d *rawDevice) *pb.ServerMessage {
			frame := new(pb.ServerFrame)
			f.requireNoError(readFrame(d.socket, frame))
			return frame.Messages[0]
		}
		first := f.connectRawDevice(serverA, "a")
		for range config.NewDefault().Limits.MaxConnectionsPerUser - 1 {
			readAnswer(f.connectRawDevice(serverA, "a"))
		}
		if answer := readAnswer(f.connectRawDevice(serverA, "a")); answer.GetError().GetCode() != pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED {
			f.Errorf("the Hello of a device without a membership got %v, expected LIMIT_EXCEEDED", answer)
		}
		if refusal := first.request(f.newJoin(1)); refusal != nil {
			f.Fatalf("the join got %v", refusal)
		}
		second, resume := f.connectRawDevice(serverA, "a"), f.newJoin(1)
		if answer := readAnswer(second); answer.GetWelcome() == nil {
			f.Fatalf("the Hello before a resume got %v", answer)
		}
		resume.GetJoin().IsResume = true
		if refusal := second.request(resume); refusal != nil {
			f.Errorf("the resume got %v", refusal)
		}
	})
}

// sendBareHello connects as the device "a", and returns the refusal of its Hello, or nil.
func (f *fixture) sendBareHello() (*rawDevice, *pb.Error) {
	d, frame := f.connectRawDevice(serverA, "a"), new(pb.ServerFrame)
	f.requireNoError(readFrame(d.socket, frame))
	return d, frame.Messages[0].GetError()
}

func (f *fixture) reachConnectionLimit() {
	var dials sync.WaitGroup
	for range config.NewDefault().Limits.MaxConnectionsPerUser {
		dials.Go(func() {
			if _, refusal := f.sendBareHello(); refusal != nil {
				f.Errorf("a Hello within the limit got %v", refusal)
			}
		})
		time.Sleep(time.Millisecond)
	}
	dials.Wait()
}

func TestConnectionLimitHoldsAfterAStart(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		f.restartServer(serverA, nil)
		f.reachConnectionLimit()
		for _, expected := range []pb.ErrorCode{pb.ErrorCode_ERROR_CODE_UNAVAILABLE, pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED} {
			if _, refusal := f.sendBareHello(); refusal.GetCode() != expected {
				f.Errorf("the Hello above the limit got %v, expected %v", refusal, expected)
			}
			time.Sleep(limits.LostJoinTimeout)
		}
	})
}

// P6: after a disk loss, the server knows of the membership only once its mirror is reachable.
func TestDeviceAboveTheConnectionLimitResumesAfterADiskLoss(t *testing.T) {
	t.Run("wipe", func(t *testing.T) {
		verifyResumeAboveLimit(t, (*Server).WipeData, 0, 3*time.Second, 7*time.Second, 10*time.Second)
	})
	t.Run("rollback", func(t *testing.T) {
		verifyResumeAboveLimit(t, restoreFirstCopy, 0, 3*time.Second, 5*time.Second, 7*time.Second)
	})
}

func verifyResumeAboveLimit(t *testing.T, changeDisk func(*Server) error, mirrorDelays ...time.Duration) {
	for _, mirrorDelay := range mirrorDelays {
		t.Run(mirrorDelay.String(), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				f.restartServer(serverA, func(s *Server) error { return s.CopyData(0) })
				time.Sleep(limits.LostJoinTimeout)
				if refusal := f.connectRawDevice(serverA, "a").request(f.newJoin(1)); refusal != nil {
					f.Fatalf("the join got %v", refusal)
				}
				f.Servers[serverB].CutPower()
				f.restartServer(serverA, changeDisk)
				time.AfterFunc(mirrorDelay, func() { f.requireNoError(f.Servers[serverB].Start()) })
				f.reachConnectionLimit()
				d, refusal := f.sendBareHello()
				for attempt := 0; attempt < 20 && refusal.GetCode() == pb.ErrorCode_ERROR_CODE_UNAVAILABLE; attempt++ {
					time.Sleep(time.Second)
					d, refusal = f.sendBareHello()
				}
				if refusal != nil {
					f.Fatalf("the Hello before a resume got %v", refusal)
				}
				resume := f.newJoin(1)
				resume.GetJoin().IsResume = true
				if refusal := d.request(resume); refusal != nil {
					f.Errorf("the resume got %v", refusal)
				}
			})
		})
	}
}

// The raw devices dial node 0, which becomes a follower and then loses both others.
func TestOnlyAMemberPassesTheConnectionLimitWithoutALeader(t *testing.T) {
	for name, isMember := range map[string]bool{"member": true, "lobby": false} {
		t.Run(name, func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				f.nodes[0].CutPower()
				time.Sleep(maxFailoverDuration)
				f.requireNoError(f.nodes[0].Start())
				time.Sleep(limits.LeaseDelay)
				if isMember {
					d := f.connectRawDevice(serverA, "a")
					if refusal := d.request(f.newJoin(1)); refusal != nil {
						f.Fatalf("the join got %v", refusal)
					}
					closeSocket(d.socket)
					time.Sleep(time.Second)
				}
				f.reachConnectionLimit()
				f.nodes[1].CutPower()
				f.nodes[2].CutPower()
				if _, refusal := f.sendBareHello(); isMember && refusal != nil || !isMember && refusal.GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
					f.Errorf("with isMember=%t, the Hello above the limit got %v", isMember, refusal)
				}
			})
		})
	}
}
