package edge

import (
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxPendingResumeCount bounds pendingResumes, and exceeds the number of devices of a server.
const maxPendingResumeCount = 100_000

// pendingResumes has the last resume or keep-alive of each device that reached this edge while there was no
// leader. The next leader gets it, so it extends the lease even if the device has disconnected since (P6).
type pendingResumes struct {
	mutex    sync.Mutex // guards byDevice
	byDevice map[resumingDevice]pendingResume
}

type resumingDevice struct{ userID, deviceID, roomID string }

type pendingResume struct {
	device              *pb.SessionOpen
	join                *pb.Join
	joinedAt, writtenAt clock.Time
}

// rememberResume keeps join for the next leader if it is a resume. Any other join is ignored, because it would
// create a membership for a device that is gone.
func (s *session) rememberResume(join *pb.Join, writtenAt clock.Time) {
	if !s.edge.options.HasOtherEdges || !join.GetIsResume() {
		return
	}
	pending, device := &s.edge.pendingResumes, resumingDevice{s.userID, s.deviceID, join.RoomId}
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	if pending.byDevice == nil {
		pending.byDevice = map[resumingDevice]pendingResume{}
	}
	if previous, isKnown := pending.byDevice[device]; writtenAt > previous.writtenAt && (isKnown || len(pending.byDevice) < maxPendingResumeCount) {
		pending.byDevice[device] = pendingResume{s.device, join, s.joinedAt, writtenAt}
	}
}

// sendPendingResumes passes each pending resume to the core, in a session that closes at once. The resume has no
// request ID, so it does not displace a later connection of its device.
func (l *Link) sendPendingResumes() {
	e := l.edge
	e.pendingResumes.mutex.Lock()
	resumes := e.pendingResumes.byDevice
	e.pendingResumes.byDevice = nil
	e.pendingResumes.mutex.Unlock()
	for _, resume := range resumes {
		e.mutex.Lock()
		e.sessionCount++
		number := e.sessionCount
		e.mutex.Unlock()
		l.sendOpen(number, resume.device)
		l.sendResume(number, resume.device, proto.CloneOf(resume.join), resume.joinedAt, resume.writtenAt)
		l.sendClose(number)
	}
}

// sendResume sends the core a Join that the device wrote, or would have written, at writtenAt, and takes ownership
// of it. The Join's age is as of joinedAt, so the time since then is added. The core counts the age back from now,
// and a device that is gone would otherwise seem to have decided to join after its successor.
func (l *Link) sendResume(session uint64, device *pb.SessionOpen, resume *pb.Join, joinedAt, writtenAt clock.Time) {
	originalAgeMs := resume.AgeMs
	for _, ageMs := range []*uint32{&resume.AgeMs, &resume.MinAgeMs} {
		if *ageMs != 0 {
			*ageMs = encodeAge(time.Duration(*ageMs)*time.Millisecond + l.edge.options.Clock.Now().Sub(joinedAt))
		}
	}
	request := &pb.ClientMessage{Body: &pb.ClientMessage_Join{Join: resume}}
	l.sendRequest(device, &pb.SessionInput{Session: session, Body: &pb.SessionInput_Request{Request: request}, WrittenAtUs: int64(writtenAt), OriginalAgeMs: originalAgeMs}, resumeClass)
}
