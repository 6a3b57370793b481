package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/terminal"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The demo fails if it observes anything slower than docs/promises.md allows.
const (
	replicationLimit  = 5 * time.Second  // P1
	silentDeviceLimit = 30 * time.Second // P2
	lockoutLimit      = 15 * time.Second // P4
	decryptLimit      = 10 * time.Second // P5

	pollInterval = 10 * time.Millisecond
	// runTimeout ends a demo that hangs outside the waits above.
	runTimeout = 2 * time.Minute
)

// script is the state of one run. One goroutine owns it.
type script struct {
	*Deployment
	output       io.Writer
	participants []*participant // the first stays in the call throughout, as Moderator
}

// Run plays a narrated call on three new servers, and removes them afterwards. Everything that it
// prints is observed, and it returns an error if an observation breaks a promise.
func Run(ctx context.Context, output io.Writer) (err error) {
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	s := &script{output: output}
	s.printHeading("1. Three operators each start a server, with its own process, key and database")
	s.Deployment, err = Deploy(ctx, []cluster.ServerOptions{{Name: "north.test"}, {Name: "east.test"}, {Name: "south.test"}}, 0, false)
	if err != nil {
		return err
	}
	defer func() {
		s.closeParticipants()
		err = errors.Join(err, s.Close())
	}()
	for _, server := range s.Federation.Servers {
		s.printDetail("%-10s  %s  PID %d", server.Name, server.URL, server.GetPID())
	}
	s.printDetail("Frames go through an untrusted forwarder, which sends them to anyone who asks.")

	for _, playStep := range []func(context.Context) error{s.playJoins, s.playFrames, s.playHangUp, s.playSilentDevice, s.playBan, s.playTownHall} {
		if err := playStep(ctx); err != nil {
			return err
		}
	}
	s.printHeading("Done. To join a call yourself, run: rollcall cluster")
	return nil
}

func (s *script) closeParticipants() {
	for _, p := range s.participants {
		p.close()
	}
}

func (s *script) playJoins(ctx context.Context) error {
	s.printHeading("2. Six devices join one call, each through its own home server")
	for index, name := range []string{Moderator, "bob", "carol", "dave", "erin", "frank"} {
		start := time.Now()
		server := s.Federation.Servers[index%len(s.Federation.Servers)]
		token, err := server.IssueToken(name)
		if err != nil {
			return err
		}
		joined, err := joinCall(ctx, s.Deployment, name, server, token)
		if err != nil {
			return err
		}
		s.participants = append(s.participants, joined)
		s.printDetail("%-5s joined on %s in %s", name, server.Name, formatElapsed(start))
	}
	return s.showRosters(ctx, time.Now().Add(replicationLimit))
}

func (s *script) playFrames(ctx context.Context) error {
	s.printHeading("3. Each device encrypts under its own key, which no server holds")
	if err := waitUntil(ctx, time.Now().Add(decryptLimit), s.checkAllPairs); err != nil {
		return err
	}
	s.printDetail("Every device decrypts every other.")
	return s.showFrame(ctx, "Good evening, everyone.")
}

func (s *script) playHangUp(ctx context.Context) error {
	frank := s.participants[5]
	s.printHeading("4. %s hangs up, but keeps the keys and goes on listening to the forwarder", frank.name)
	if _, err := frank.call.Leave(ctx); err != nil {
		return err
	}
	frank.hasLeft = true
	return s.showLockout(ctx, time.Now(), "the hang-up", "The budget is next.")
}

func (s *script) playSilentDevice(ctx context.Context) error {
	dave := s.participants[3]
	s.printHeading("5. %s goes silent without hanging up", dave.name)
	s.printDetail("Waiting for the lease to fire, %s after the last keep-alive...", limits.LeaseDelay)
	start := time.Now()
	dave.call.Close()
	dave.hasLeft = true
	if err := waitUntil(ctx, start.Add(silentDeviceLimit), s.checkRosters); err != nil {
		return err
	}
	s.printDetail("Gone from every roster after %s (promised: %s).", formatElapsed(start), silentDeviceLimit)
	return s.showLockout(ctx, time.Now(), "that", "We seem to have lost Dave.")
}

func (s *script) playBan(ctx context.Context) error {
	moderator, erin := s.participants[0], s.participants[4]
	s.printHeading("6. %s, on %s, bans %s, on %s", moderator.name, moderator.server.Name, erin.name, erin.server.Name)
	token, err := moderator.server.IssueToken(moderator.name)
	if err != nil {
		return err
	}
	request := &pb.BanUserRequest{RoomId: s.RoomID, UserId: erin.server.FormatUserID(erin.name)}
	if _, err := moderator.server.NewRoomClient(token).BanUser(ctx, request); err != nil {
		return err
	}
	erin.hasLeft = true
	return s.showLockout(ctx, time.Now(), "the ban", "Now we can vote.")
}

func (s *script) showLockout(ctx context.Context, leftAt time.Time, cause, text string) error {
	if err := waitUntil(ctx, leftAt.Add(lockoutLimit), s.checkAllPairs); err != nil {
		return err
	}
	s.printDetail("Every sender had a new key %s after %s (promised: %s).", formatElapsed(leftAt), cause, lockoutLimit)
	if err := s.showRosters(ctx, time.Now().Add(replicationLimit)); err != nil {
		return err
	}
	return s.showFrame(ctx, text)
}

func (s *script) showRosters(ctx context.Context, deadline time.Time) error {
	if err := waitUntil(ctx, deadline, s.checkRosters); err != nil {
		return err
	}
	for _, member := range s.participants[:len(s.Federation.Servers)] {
		roster, err := s.fetchRoster(ctx, member)
		if err != nil {
			return err
		}
		s.printDetail("roster on %-11s %s", member.server.Name+":", strings.Join(roster, " "))
	}
	return nil
}

func (s *script) showFrame(ctx context.Context, text string) error {
	sender := s.participants[0]
	receptions, err := s.exchangeFrame(ctx, sender, text)
	if err != nil {
		return err
	}
	s.printReceptions(sender, text, receptions)
	return checkReceptions(sender, text, receptions)
}

func (s *script) printReceptions(sender *participant, text string, receptions []reception) {
	s.printDetail("%s says %q", sender.name, text)
	for _, result := range receptions {
		if result.decryptErr == nil {
			s.printDetail("  %-5s decrypts %q", result.receiver.name, result.text)
		} else {
			s.printDetail("  %-5s %s", result.receiver.name, result.decryptErr)
		}
	}
}

// checkRosters returns nil if every server lists exactly the participants that have not left.
func (s *script) checkRosters(ctx context.Context) error {
	var expected []string
	for _, p := range s.participants {
		if !p.hasLeft {
			expected = append(expected, p.server.FormatUserID(p.name))
		}
	}
	slices.Sort(expected)
	// The first participants, one on each server, never leave.
	for _, member := range s.participants[:len(s.Federation.Servers)] {
		roster, err := s.fetchRoster(ctx, member)
		if err != nil {
			return err
		}
		if !slices.Equal(roster, expected) {
			return fmt.Errorf("the roster on %s is %v, expected %v", member.server.Name, roster, expected)
		}
	}
	return nil
}

// fetchRoster returns the sorted user IDs in the roster of member's home server.
func (s *script) fetchRoster(ctx context.Context, member *participant) ([]string, error) {
	token, err := member.server.IssueToken(member.name)
	if err != nil {
		return nil, err
	}
	roster, err := member.server.NewRoomClient(token).GetRoster(ctx, &pb.GetRosterRequest{RoomId: s.RoomID})
	var userIDs []string
	for _, entry := range roster.GetEntries() {
		userIDs = append(userIDs, entry.UserId)
	}
	slices.Sort(userIDs)
	return userIDs, err
}

// checkAllPairs sends a frame from every member, and returns nil if exactly the members decrypt them.
func (s *script) checkAllPairs(ctx context.Context) error {
	const text = "probe"
	for _, sender := range s.participants {
		if sender.hasLeft {
			continue
		}
		receptions, err := s.exchangeFrame(ctx, sender, text)
		if err != nil {
			return err
		}
		if err := checkReceptions(sender, text, receptions); err != nil {
			return err
		}
	}
	return nil
}

// exchangeFrame sends one frame through the forwarder, and lets every other participant read it.
func (s *script) exchangeFrame(ctx context.Context, sender *participant, text string) ([]reception, error) {
	if err := sender.sendFrame(ctx, text); err != nil {
		return nil, err
	}
	return s.receiveFrame(ctx, sender)
}

// receiveFrame lets every participant but sender read its next frame.
func (s *script) receiveFrame(ctx context.Context, sender *participant) ([]reception, error) {
	var receptions []reception
	for _, receiver := range s.participants {
		if receiver == sender {
			continue
		}
		result, err := receiver.receiveFrame(ctx)
		if err != nil {
			return nil, err
		}
		receptions = append(receptions, result)
	}
	return receptions, nil
}

func checkReceptions(sender *participant, text string, receptions []reception) error {
	for _, result := range receptions {
		switch name := result.receiver.name; {
		case result.receiver.hasLeft && result.decryptErr == nil:
			return fmt.Errorf("%s has left and still decrypts %s", name, sender.name)
		case !result.receiver.hasLeft && result.decryptErr != nil:
			return fmt.Errorf("%s does not decrypt %s: %w", name, sender.name, result.decryptErr)
		case !result.receiver.hasLeft && result.text != text:
			return fmt.Errorf("%s decrypts %q from %s, expected %q", name, result.text, sender.name, text)
		}
	}
	return nil
}

// waitUntil repeats check until it returns nil, and returns its last error after deadline.
func waitUntil(ctx context.Context, deadline time.Time, check func(context.Context) error) error {
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("a promised time limit passed: %w", err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollInterval):
		}
	}
}

func (s *script) printHeading(format string, arguments ...any) {
	fmt.Fprintf(s.output, "\n"+format+"\n", arguments...)
}

func (s *script) printDetail(format string, arguments ...any) {
	fmt.Fprintln(s.output, "   "+terminal.Escape(fmt.Sprintf(format, arguments...)))
}

func formatElapsed(start time.Time) string { return time.Since(start).Round(time.Millisecond).String() }
