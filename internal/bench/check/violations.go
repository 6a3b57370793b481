package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// Rule names one clause of a promise. It starts with the promise.
type Rule string

// The rules. README.md describes each.
const (
	RuleJoinNotReplicated      Rule = "P1.join_not_replicated"
	RuleLeaveNotReplicated     Rule = "P1.leave_not_replicated"
	RuleEventNotDurable        Rule = "P1.event_not_durable"
	RuleNotMirrored            Rule = "P1.not_mirrored"
	RuleUnsavedSuccess         Rule = "P1.unsaved_success"
	RuleBanUndone              Rule = "P1.ban_undone"
	RuleFalselyMirrored        Rule = "P1.falsely_mirrored"
	RuleSilentMemberKept       Rule = "P2.silent_member_kept"
	RuleExpiredMemberKept      Rule = "P2.expired_member_kept"
	RuleCutOffMemberKept       Rule = "P2.cut_off_member_kept"
	RuleMemberMissing          Rule = "P3.member_missing"
	RuleDepartedMemberKept     Rule = "P3.departed_member_kept"
	RuleRostersDisagree        Rule = "P3.rosters_disagree"
	RuleCountDisagrees         Rule = "P3.count_disagrees"
	RulePageDisagrees          Rule = "P3.page_disagrees"
	RuleRosterUnavailable      Rule = "P3.roster_unavailable"
	RuleGhost                  Rule = "P3.ghost"
	RuleMemberReturned         Rule = "P3.member_returned"
	RuleUnknownMember          Rule = "P3.unknown_member"
	RuleEventMissing           Rule = "P3.event_missing"
	RuleFinalRostersDiffer     Rule = "P3.final_rosters_differ"
	RuleFinalHeadsDiffer       Rule = "P3.final_heads_differ"
	RuleKeyUsedAfterLeave      Rule = "P4.key_used_after_leave"
	RuleKeyUsedAfterBan        Rule = "P4.key_used_after_ban"
	RuleDepartedDecrypted      Rule = "P4.departed_decrypted"
	RuleUnknownRecipient       Rule = "P4.unknown_recipient"
	RuleJoinIncomplete         Rule = "P5.join_incomplete"
	RuleShedJoinLate           Rule = "P5.shed_join_late"
	RuleConnectionLate         Rule = "P5.connection_late"
	RuleKeyUnusable            Rule = "P5.key_unusable"
	RuleKeyMissing             Rule = "P5.key_missing"
	RuleFrameUndecryptable     Rule = "P5.frame_undecryptable"
	RuleFrameWithheld          Rule = "P5.frame_withheld"
	RuleUnmuteLate             Rule = "P5.unmute_late"
	RuleWrongPlaintext         Rule = "P5.wrong_plaintext"
	RuleWrongfulLeave          Rule = "P6.wrongful_leave"
	RuleWrongfulExpiry         Rule = "P6.wrongful_expiry"
	RuleRejoinMissing          Rule = "P6.rejoin_missing"
	RuleRejoinAfterShortOutage Rule = "P6.rejoin_after_short_outage"
	RuleEarlierKeyShared       Rule = "P7.earlier_key_shared"
	RuleEarlierDecrypted       Rule = "P7.earlier_frame_decrypted"
	// During the loss of a node, the rules of P5 and P6 count under P8 instead, with their own names.
	RuleJoinLate             Rule = "P8.join_late"
	RuleBlockedDeviceRemoved Rule = "P8.blocked_device_removed"
	RuleKeyInLobby           Rule = "P9.key_in_lobby"
	RuleWaitingGuestServed   Rule = "P9.waiting_guest_served"
	RuleGuestTokenAccepted   Rule = "P9.guest_token_accepted"
)

func (r Rule) getPromise() Promise {
	promise, _, _ := strings.Cut(string(r), ".")
	return Promise(promise)
}

// violation is an example whose timeline is rendered at Finish.
type violation struct {
	rule    Rule
	at      time.Duration
	subject *membership // nil if the violation concerns no membership
	message string
}

// violationLog counts a call's violations, and keeps the first few of each rule.
type violationLog struct {
	call     *Call
	mutex    sync.Mutex
	counts   map[Rule]int64
	seconds  Seconds
	examples []violation
}

func (l *violationLog) add(rule Rule, at time.Duration, subject *membership, format string, arguments ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	rule = l.call.classifyViolation(rule, at)
	if l.counts == nil {
		l.counts = map[Rule]int64{}
	}
	l.seconds.getSecond(at).ViolationCount++
	l.counts[rule]++
	if l.counts[rule] <= maxExamplesPerRule {
		l.examples = append(l.examples, violation{rule, at, subject, fmt.Sprintf(format, arguments...)})
	}
}

// seconds prints a time of the run.
type seconds time.Duration

func (s seconds) String() string { return fmt.Sprintf("%.3f s", time.Duration(s).Seconds()) }

// exportViolations needs c.mutex.
func (c *Call) exportViolations(report *Report) {
	c.violations.mutex.Lock()
	defer c.violations.mutex.Unlock()
	addCounts(&report.ViolationsByRule, c.violations.counts)
	report.Seconds.merge(c.violations.seconds)
	for rule, count := range c.violations.counts {
		report.Violations[rule.getPromise()] += count
	}
	var examples []Example
	for _, found := range c.violations.examples {
		examples = append(examples, Example{
			Promise:  found.rule.getPromise(),
			Rule:     found.rule,
			Call:     c.options.Name,
			AtS:      found.at.Seconds(),
			Message:  found.message,
			Timeline: c.renderTimeline(found),
		})
	}
	report.addExamples(examples)
}

// timelineEntry is one line of an example's timeline.
type timelineEntry struct {
	at   time.Duration
	text string
}

// renderTimeline lists the subject's history and the faults of the two minutes before the violation.
func (c *Call) renderTimeline(found violation) []string {
	var entries []timelineEntry
	if found.subject != nil {
		entries = c.listHistory(found.subject)
	}
	for _, fault := range c.timeline.faults {
		if fault.Start <= found.at && fault.End > found.at-2*expiryLimit {
			text := fmt.Sprintf("fault %s of servers %v until %v", fault.Kind, fault.Servers, seconds(fault.End))
			entries = append(entries, timelineEntry{fault.Start, text})
		}
	}
	for _, fault := range c.timeline.nodeFaults {
		if fault.Start <= found.at && fault.End > found.at-2*catchUpAllowance {
			entries = append(entries, timelineEntry{fault.Start, fmt.Sprintf("fault %s of a node of server %d until %v", fault.Kind, fault.Server, seconds(fault.End))})
		}
	}
	slices.SortStableFunc(entries, func(a, b timelineEntry) int { return cmp.Compare(a.at, b.at) })
	var lines []string
	for _, entry := range entries {
		if entry.at < never && entry.at > always {
			lines = append(lines, fmt.Sprintf("%v: %s", seconds(entry.at), entry.text))
		}
	}
	return lines
}

// maxListedServerCount bounds the servers whose roster changes an example lists, besides the home.
const maxListedServerCount = 6

func (c *Call) listHistory(m *membership) []timelineEntry {
	entries := []timelineEntry{
		{m.requestedAt, fmt.Sprintf("%v requested its join", m)},
		{m.joinAcknowledgedAt.load(), fmt.Sprintf("join acknowledged (is_mirrored %t)", m.isJoinMirrored)},
		{m.keepAliveSentAt.load(), "last keep-alive"},
		{m.device.attachedAt.load(), "device last attached"},
		{m.device.detachedAt.load(), "device detached"},
		{m.device.interruptedAt.load(), "device last interrupted"},
		{m.device.stoppedAt.load(), "device stopped"},
		{m.dismissedAt, m.dismissalCause},
		{m.banAcknowledgedAt.load(), "ban acknowledged"},
		{m.leftAt.load(), fmt.Sprintf("leave recorded (%v)", m.leaveReason)},
		{m.leaveAcknowledgedAt, "leave acknowledged"},
	}
	for slot, view := range m.views {
		server := c.servers[slot].number
		if slot >= maxListedServerCount && server != m.home {
			continue
		}
		entries = append(entries, timelineEntry{view.firstAddedAt, fmt.Sprintf("server %d added it", server)})
		if view.changedAt != view.firstAddedAt {
			text := fmt.Sprintf("server %d removed it (%v)", server, view.removalReason)
			if view.isPresent {
				text = fmt.Sprintf("server %d added it again", server)
			}
			entries = append(entries, timelineEntry{view.changedAt, text})
		}
	}
	return entries
}
