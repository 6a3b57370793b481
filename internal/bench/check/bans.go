package check

import (
	"slices"
	"time"
)

// banSighting is the first time at which one server, or one of its devices, removed a membership for its ban.
type banSighting struct {
	server int
	at     time.Duration
}

func (m *membership) listBanSightings() []banSighting {
	if sightings := m.banSightings.Load(); sightings != nil {
		return *sightings
	}
	return nil
}

func (m *membership) hasBanSighting(server int) bool {
	return slices.ContainsFunc(m.listBanSightings(), func(sighting banSighting) bool { return sighting.server == server })
}

// addBanSighting needs Call.mutex.
func (m *membership) addBanSighting(now time.Duration, server int) {
	if !m.hasBanSighting(server) {
		m.banSightings.Store(new(append(slices.Clone(m.listBanSightings()), banSighting{server, now})))
	}
}

// findBanDeadline returns the first time from which a ban forbids the sender every key of m, or never. P4's 15 s run from the
// ban's answer and from each sighting, for a sender that is connected to that server throughout them.
func (m *membership) findBanDeadline(c *Call, sender *membership) time.Duration {
	deadline := never
	if bannedAt := m.banAcknowledgedAt.load(); bannedAt != never && c.hasHeardBan(sender, bannedAt, bannedAt+lockoutLimit) {
		deadline = bannedAt + lockoutLimit
	}
	for _, sighting := range m.listBanSightings() {
		if end := sighting.at + lockoutLimit; c.timeline.getPath(sighting.server, sender.home).connected.covers(sighting.at, end) {
			deadline = min(deadline, end)
		}
	}
	return deadline
}

// mustHaveBan reports whether the server must have the user's ban at a time: it is settled with a server that has had the ban
// for 10 s and cannot have lost it. It needs c.mutex.
func (u *user) mustHaveBan(c *Call, server int, at time.Duration) bool {
	creator, last := c.options.CreatorServer, u.lastBan
	if last.at+agreementLimit <= at && c.timeline.getPath(creator, server).settled.contains(at) && !c.timeline.mayHaveLostEvent(creator, last.at, last.copyCount, at) {
		return true
	}
	return slices.ContainsFunc(u.sightings, func(sighting banSighting) bool {
		return sighting.at+agreementLimit <= at && c.getServer(sighting.server).isInRoom() && !c.timeline.HasDiskLoss(sighting.server, sighting.at, at) &&
			c.timeline.getPath(sighting.server, server).settled.contains(at)
	})
}

// isBanInForce reports whether the banning server must have the user's ban at now. It needs c.mutex.
func (u *user) isBanInForce(c *Call, now time.Duration) bool {
	creator, last := c.options.CreatorServer, u.lastBan
	return !c.timeline.mayHaveLostEvent(creator, last.at, last.copyCount, now) || u.mustHaveBan(c, creator, now)
}

// findUndoneBan checks the presence of m, whose user is banned, on the server during held. It needs c.mutex.
func (c *Call) findUndoneBan(m *membership, server int, held interval) finding {
	banned := c.getUser(m.device.userID)
	for _, at := range []time.Duration{held.start, held.end - 1} {
		if held.contains(at) && (banned.mustHaveBan(c, server, at) || server == c.options.CreatorServer && banned.isBannedBeforeJoin(c, m, at)) {
			return finding{RuleBanUndone, at, banned.banRequestedAt}
		}
	}
	return finding{}
}

// isBannedBeforeJoin reports whether the banning server must never list m, within its allowances either: the ban was answered
// before the join, and that server has kept its disk, or starts only with a mirror of the ban's write quorum.
func (u *user) isBannedBeforeJoin(c *Call, m *membership, at time.Duration) bool {
	creator, last := c.options.CreatorServer, u.lastBan
	isSaved := last.copyCount >= c.timeline.servers[creator].writeQuorum && !c.timeline.mayHaveLostEvent(creator, last.at, last.copyCount, at)
	return last.at < m.requestedAt && (isSaved || !c.timeline.HasDiskLoss(creator, last.at, at))
}
