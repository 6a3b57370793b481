package check

import "time"

// settledSet lists a call's settled members, so that a frame reads one array and not each membership
// and its device. It is immutable.
type settledSet struct {
	// members holds during validity, while Call.settlementVersion equals version.
	version  uint64
	validity interval
	members  []settledMember
}

type settledMember struct{ index, home int32 }

// invalidateSettledSet must follow each change of Call.members or of a membership's getSettledInterval.
func (c *Call) invalidateSettledSet() { c.settlementVersion.Add(1) }

// listSettledMembers returns the members for which isSettled is true at a time.
func (c *Call) listSettledMembers(at time.Duration) []settledMember {
	version := c.settlementVersion.Load()
	if set := c.settled.Load(); set != nil && set.version == version && set.validity.contains(at) {
		return set.members
	}
	members := c.listMembers()
	set := &settledSet{version: version, validity: interval{always, never}, members: make([]settledMember, 0, len(members))}
	for _, m := range members {
		set.validity.narrowAround(at, m.getSettledInterval())
		for _, reachable := range c.timeline.servers[m.home].reachableSettled.load() {
			set.validity.narrowAround(at, reachable)
		}
		if m.isSettled(c.timeline, at) {
			set.members = append(set.members, settledMember{int32(m.index), int32(m.home)})
		}
	}
	c.settled.Store(set)
	return set.members
}

func (i interval) contains(at time.Duration) bool { return i.start <= at && at < i.end }

// narrowAround shrinks i, which contains at, until neither bound of other divides it.
func (i *interval) narrowAround(at time.Duration, other interval) {
	for _, bound := range [...]time.Duration{other.start, other.end} {
		if bound <= at {
			i.start = max(i.start, bound)
		} else {
			i.end = min(i.end, bound)
		}
	}
}
