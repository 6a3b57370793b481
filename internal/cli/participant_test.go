package cli

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
)

type recordedLines []string

func (l *recordedLines) emit(format string, arguments ...any) {
	*l = append(*l, fmt.Sprintf(format, arguments...))
}

func (l *recordedLines) requireLines(t *testing.T, expected ...string) {
	t.Helper()
	if !slices.Equal(*l, expected) {
		t.Errorf("the output is %q, expected %q", *l, expected)
	}
	*l = nil
}

func newLetterMember(letter byte) client.Member {
	return client.Member{ID: client.MembershipID{letter}, UserID: string(letter), DeviceID: "laptop"}
}

// scriptedDecryptor has the texts whose keys are missing. Its frames are not encrypted.
type scriptedDecryptor map[string]bool

func (scriptedDecryptor) GetMember(id client.MembershipID) (client.Member, bool) {
	return newLetterMember(id[0]), true
}

func (d scriptedDecryptor) Decrypt(frame client.Frame) ([]byte, error) {
	if d[string(frame.Data)] {
		return nil, client.ErrMissingKey
	}
	return frame.Data, nil
}

func TestFrameWithoutAKeyDelaysOnlyItsOwnSender(t *testing.T) {
	var lines recordedLines
	decryptor, start := scriptedDecryptor{"old": true, "early": true}, time.Now()
	printer := newFramePrinter(decryptor, lines.emit)
	for _, frame := range []string{"a:old", "a:old", "a:new", "b:early", "b:second", "c:hello"} {
		printer.addFrame(client.Frame{Sender: client.MembershipID{frame[0]}, Data: []byte(frame[2:])}, start)
	}
	lines.requireLines(t, "<c> hello")
	delete(decryptor, "early")
	printer.retryFrames(start.Add(keyTimeout / 2))
	lines.requireLines(t, "<b> early", "<b> second")
	printer.retryFrames(start.Add(keyTimeout))
	lines.requireLines(t, "? frames from a do not decrypt: "+client.ErrMissingKey.Error(), "<a> new")
	for range 2 * maxWaitingFrameCount {
		printer.addFrame(client.Frame{Data: []byte("old")}, start)
	}
	if count := len(printer.queues[client.MembershipID{}]); count != maxWaitingFrameCount {
		t.Errorf("%d frames wait, expected %d", count, maxWaitingFrameCount)
	}
}

func TestLeaveDuringARosterResetIsPrinted(t *testing.T) {
	var lines recordedLines
	stayer, leaver := newLetterMember('a'), newLetterMember('b')
	changes := []client.RosterChange{
		{Kind: client.MemberAdded, Member: stayer}, {Kind: client.MemberAdded, Member: leaver},
		{Kind: client.RosterReset}, {Kind: client.MemberAdded, Member: stayer},
	}
	reportRosterChanges(slices.Values(changes), func() []client.Member { return []client.Member{stayer} }, lines.emit)
	lines.requireLines(t, "+ a (laptop)", "+ b (laptop)", "- b (laptop): no longer in the roster", "+ a (laptop)")
}

// emptyRosterDecryptor is a call whose senders have all left.
type emptyRosterDecryptor struct{ scriptedDecryptor }

func (emptyRosterDecryptor) GetMember(client.MembershipID) (client.Member, bool) {
	return client.Member{}, false
}

func TestFrameOfADepartedSenderIsPrintedWithItsName(t *testing.T) {
	var lines recordedLines
	printer := newFramePrinter(emptyRosterDecryptor{}, lines.emit)
	printer.names.recordChanges(slices.Values([]client.RosterChange{
		{Kind: client.MemberAdded, Member: newLetterMember('a')}, {Kind: client.MemberRemoved, Member: newLetterMember('a')},
		{Kind: client.MemberAdded, Member: newLetterMember('b')}, {Kind: client.RosterReset},
		{Kind: client.MemberAdded, Member: newLetterMember('c')}, // Its removal has not reached the watcher.
	}))
	printFrames := func(senders ...byte) {
		for _, sender := range senders {
			printer.addFrame(client.Frame{Sender: client.MembershipID{sender}, Data: []byte("bye")}, time.Now())
		}
	}
	printFrames('a', 'b', 'c', 'd')
	lines.requireLines(t, "<a> bye", "<b> bye", "<c> bye", "<6400000000000000> bye")
	for round, expected := range []string{"<a> bye", "<6100000000000000> bye"} {
		for index := range limits.MaxCallSize {
			member := client.Member{ID: client.MembershipID{byte(round), byte(index), byte(index >> 8)}}
			printer.names.recordChanges(slices.Values([]client.RosterChange{{Kind: client.MemberRemoved, Member: member}}))
		}
		printFrames('a', 'c')
		lines.requireLines(t, expected, "<c> bye")
	}
}
