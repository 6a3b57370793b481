package edge

import (
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxUnheardResumeCount exceeds the devices of a server.
const maxUnheardResumeCount = 100_000

// unheardResumes has the last resume or keep-alive of each device that reached this edge between two leaders. It counts for
// the lease even if the device then falls silent (P6).
type unheardResumes struct {
	mutex    sync.Mutex // guards byDevice
	byDevice map[unheardDevice]unheardResume
}

type unheardDevice struct{ userID, deviceID, roomID string }

type unheardResume struct {
	join                *pb.Join
	joinedAt, writtenAt clock.Time
}

// rememberResume ignores any other join, which a device that is gone must not complete.
func (s *session) rememberResume(join *pb.Join, writtenAt clock.Time) {
	if !s.edge.options.HasOtherEdges || !join.GetIsResume() {
		return
	}
	unheard, device := &s.edge.unheard, unheardDevice{s.userID, s.deviceID, join.RoomId}
	unheard.mutex.Lock()
	defer unheard.mutex.Unlock()
	if unheard.byDevice == nil {
		unheard.byDevice = map[unheardDevice]unheardResume{}
	}
	if previous, isKnown := unheard.byDevice[device]; writtenAt > previous.writtenAt && (isKnown || len(unheard.byDevice) < maxUnheardResumeCount) {
		unheard.byDevice[device] = unheardResume{join, s.joinedAt, writtenAt}
	}
}

// sendUnheardResumes gives each a session that closes at once. It has no request ID, so it displaces no later connection.
func (l *Link) sendUnheardResumes() {
	e := l.edge
	e.unheard.mutex.Lock()
	resumes := e.unheard.byDevice
	e.unheard.byDevice = nil
	e.unheard.mutex.Unlock()
	for device, resume := range resumes {
		e.mutex.Lock()
		e.sessionCount++
		number := e.sessionCount
		e.mutex.Unlock()
		l.sendInput(&pb.SessionInput{Session: number, Body: &pb.SessionInput_Open{Open: &pb.SessionOpen{UserId: device.userID, DeviceId: device.deviceID}}})
		l.sendResume(number, proto.CloneOf(resume.join), resume.joinedAt, resume.writtenAt)
		l.sendInput(&pb.SessionInput{Session: number, Body: &pb.SessionInput_Close{Close: &pb.SessionClose{}}})
	}
}

// sendResume takes ownership of a Join that is true as of writtenAt, and has its age as of joinedAt. The core takes the age as of now for the latest
// time of the user's decision, so without the time since then a device that is gone would seem to have decided after its successor.
func (l *Link) sendResume(session uint64, resume *pb.Join, joinedAt, writtenAt clock.Time) {
	originalAgeMs := resume.AgeMs
	if originalAgeMs != 0 {
		resume.AgeMs = encodeAge(time.Duration(originalAgeMs)*time.Millisecond + l.edge.options.Clock.Now().Sub(joinedAt))
	}
	request := &pb.ClientMessage{Body: &pb.ClientMessage_Join{Join: resume}}
	l.sendInput(&pb.SessionInput{Session: session, Body: &pb.SessionInput_Request{Request: request}, WrittenAtUs: int64(writtenAt), OriginalAgeMs: originalAgeMs})
}
