package cli

import (
	"fmt"
	"slices"
	"testing"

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

func TestFailingSenderIsReportedOnceUntilItDecrypts(t *testing.T) {
	var lines recordedLines
	printer := newFramePrinter(func(id client.MembershipID) (client.Member, bool) { return newLetterMember(id[0]), true }, lines.emit)
	for _, err := range []error{client.ErrMissingKey, client.ErrMissingKey, nil, client.ErrMissingKey} {
		printer.printResult(client.MembershipID{'a'}, []byte("new"), err)
	}
	failure := "? frames from a do not decrypt: " + client.ErrMissingKey.Error()
	lines.requireLines(t, failure, "<a> new", failure)
}

func TestLeaveDuringARosterResetIsPrinted(t *testing.T) {
	var lines recordedLines
	remainingDevice, leaver := newLetterMember('a'), newLetterMember('b')
	changes := []client.RosterChange{
		{Kind: client.MemberAdded, Member: remainingDevice}, {Kind: client.MemberAdded, Member: leaver},
		{Kind: client.RosterReset}, {Kind: client.MemberAdded, Member: remainingDevice},
	}
	reportRosterChanges(slices.Values(changes), func() []client.Member { return []client.Member{remainingDevice} }, lines.emit)
	lines.requireLines(t, "+ a (laptop)", "+ b (laptop)", "- b (laptop): no longer in the roster", "+ a (laptop)")
}

func TestFrameOfADepartedSenderIsPrintedWithItsName(t *testing.T) {
	var lines recordedLines
	printer := newFramePrinter(func(client.MembershipID) (client.Member, bool) { return client.Member{}, false }, lines.emit)
	printer.names.recordChanges(slices.Values([]client.RosterChange{
		{Kind: client.MemberAdded, Member: newLetterMember('a')}, {Kind: client.MemberRemoved, Member: newLetterMember('a')},
		{Kind: client.MemberAdded, Member: newLetterMember('b')}, {Kind: client.RosterReset},
		{Kind: client.MemberAdded, Member: newLetterMember('c')}, // Its removal has not reached the watcher.
	}))
	printFrames := func(senders ...byte) {
		for _, sender := range senders {
			printer.printResult(client.MembershipID{sender}, []byte("bye"), nil)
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
