package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Two moderators silence residents, ban guests, and reverse both, between erasures, restores, outages of the moderators' servers and
// other servers' entries into the room. After each step, every running server in the room must apply exactly the decisions so far.

const (
	restrictionServerCount, restrictionStepCount = 6, 24
	// residentServer has the residents and the guests. Its mirrors are the three servers after it, which have no moderator.
	residentServer = serverC
)

func TestRestrictionSchedules(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+getReducedSeedCount(); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			simulateRestrictionSchedule(t, seed, func(m *restrictionModel) { m.requireNoError(m.playSteps()) })
		})
	}
}

// The planted fault is that of a restore which loses the latest restrictions: the mirrors are rolled back with their server.
func TestRestrictionModelCatchesALostSilence(t *testing.T) {
	simulateRestrictionSchedule(t, 1, func(m *restrictionModel) {
		for _, server := range m.Servers[residentServer:] {
			m.requireNoError(server.CopyData(0))
		}
		m.requireNoError(errors.Join(m.toggleSilence(), m.verifyDecisions()))
		for _, server := range m.Servers {
			server.CutPower()
		}
		m.isStopped[serverA], m.isStopped[serverB] = true, true
		for _, server := range m.Servers[residentServer:] {
			m.requireNoError(errors.Join(server.RestoreData(0), server.Start()))
		}
		time.Sleep(2 * time.Minute)
		if err := m.verifyDecisions(); !errors.Is(err, errWrongRestriction) {
			m.Errorf("the check returned %v, expected %v", err, errWrongRestriction)
		}
	})
}

var errWrongRestriction = errors.New("a server does not apply the moderators' decisions")

type restrictionModel struct {
	guestFixture
	random *rand.Rand
	// moderators is by server.
	moderators []*client.Services
	residents  []*device
	guests     []*knocker
	// observers has a device on each server that has entered the room.
	observers map[int]*device
	// isSilenced and isBanned are by user ID.
	isSilenced, isBanned map[string]bool
	isStopped            [restrictionServerCount]bool
	// hasBackup is set once residentServer has a copy of its disk.
	hasBackup bool
	hostCount int
}

func simulateRestrictionSchedule(t *testing.T, seed int64, test func(*restrictionModel)) {
	simulate(t, Options{Seed: seed, ServerCount: restrictionServerCount, RoundTrip: defaultRoundTrip}, func(f *fixture) {
		f.createRoom()
		f.setSetting("send_level", "0")
		m := &restrictionModel{
			guestFixture: newGuestFixture(f), random: rand.New(rand.NewPCG(uint64(seed), 0x511e)),
			observers: map[int]*device{}, isSilenced: map[string]bool{}, isBanned: map[string]bool{},
		}
		m.moderators = []*client.Services{m.chair, m.addModerator(serverB, "deputy")}
		link := m.createLink(residentServer, m.addModerator(residentServer, "host"), &pb.CreateGuestLinkRequest{})
		for index := range 3 {
			m.observers[index] = m.joinAs(index, fmt.Sprint("observer", index))
			m.residents = append(m.residents, m.joinAs(residentServer, fmt.Sprint("resident", index)))
			guest, visit := m.addGuest(link, fmt.Sprint("guest", index))
			visit.hangUp()
			m.guests = append(m.guests, guest)
		}
		test(m)
	})
}

// joinAs waits through the refusals of a server that is still fetching.
func (m *restrictionModel) joinAs(server int, id string) *device {
	d, err := m.tryJoin(deviceOptions{server: server, id: id})
	m.requireNoError(err)
	return d
}

func (m *restrictionModel) tryJoin(options deviceOptions) (*device, error) {
	m.hostCount++
	options.hostName = fmt.Sprint("host", m.hostCount)
	d := m.startDevice(options)
	ctx, cancel := context.WithTimeout(m.Context(), time.Minute)
	defer cancel()
	_, err := d.WaitJoined(ctx)
	return d, err
}

func (m *restrictionModel) playSteps() error {
	steps := []struct {
		name   string
		weight int
		run    func() error
	}{
		{"silence", 6, m.toggleSilence},
		{"ban", 3, m.toggleBan},
		{"erasure", 3, m.eraseRandomUser},
		{"history", 2, m.padRandomStream},
		{"outage", 4, m.toggleOutage},
		{"backup", 1, m.takeBackup},
		{"restore", 4, m.restoreServer},
		{"entry", 2, m.enterRoom},
	}
	var indexes []int
	for index, step := range steps {
		indexes = append(indexes, slices.Repeat([]int{index}, step.weight)...)
	}
	for number := range restrictionStepCount {
		step := steps[selectRandom(m.random, indexes)]
		m.Logf("step %d: %s; stopped: %v", number, step.name, m.isStopped)
		if err := step.run(); err != nil {
			return err
		}
		if err := m.verifyDecisions(); err != nil {
			return err
		}
	}
	return nil
}

// selectModeratorServer returns one that is running, and whether there is one.
func (m *restrictionModel) selectModeratorServer() (server int, isFound bool) {
	if server = m.random.IntN(len(m.moderators)); m.isStopped[server] {
		server = 1 - server
	}
	return server, !m.isStopped[server]
}

func (m *restrictionModel) toggleSilence() error {
	server, isFound := m.selectModeratorServer()
	if !isFound {
		return nil
	}
	userID := selectRandom(m.random, m.residents).client.GetUserID()
	m.isSilenced[userID] = !m.isSilenced[userID]
	return m.setSilenced(m.moderators[server], userID, m.isSilenced[userID])
}

func (m *restrictionModel) toggleBan() error {
	server, isFound := m.selectModeratorServer()
	if !isFound {
		return nil
	}
	userID := selectRandom(m.random, m.guests).id
	if m.isBanned[userID] = !m.isBanned[userID]; m.isBanned[userID] {
		return m.banUser(m.moderators[server], userID)
	}
	return m.unbanUser(m.moderators[server], userID)
}

// eraseRandomUser does not wait for the confirmations, so a stopped server erases when it returns.
func (m *restrictionModel) eraseRandomUser() error {
	index := m.random.IntN(len(m.residents))
	resident, admin := m.residents[index], m.newAdminClient(residentServer).Admin
	resident.hangUp()
	for _, userID := range []string{resident.client.GetUserID(), selectRandom(m.random, m.guests).id} {
		if _, err := admin.EraseUser(m.Context(), &pb.EraseUserRequest{UserId: userID}); err != nil {
			return err
		}
	}
	time.Sleep(5 * time.Second)
	m.residents[index] = m.joinAs(residentServer, resident.id)
	return nil
}

func (m *restrictionModel) padRandomStream() error {
	if server, isFound := m.selectModeratorServer(); isFound {
		m.observers[server].padHistory(paddingCount / 3)
	}
	return nil
}

func (m *restrictionModel) toggleOutage() error {
	server := m.random.IntN(len(m.moderators))
	if m.isStopped[server] = !m.isStopped[server]; m.isStopped[server] {
		m.Servers[server].Crash() // After a reboot, it would wait for a stopped mirror.
		return nil
	}
	return m.startServer(server)
}

// startServer waits for the allowance of a start.
func (m *restrictionModel) startServer(server int) error {
	err := m.Servers[server].Start()
	time.Sleep(2 * limits.ConvergenceTimeout)
	return err
}

func (m *restrictionModel) takeBackup() error {
	m.hasBackup = true
	return m.Servers[residentServer].CopyData(0)
}

func (m *restrictionModel) restoreServer() error {
	server, changeDisk := m.Servers[residentServer], (*Server).WipeData
	if m.hasBackup && m.random.IntN(2) == 0 {
		changeDisk = restoreFirstCopy
	}
	server.CutPower()
	return errors.Join(changeDisk(server), m.startServer(residentServer))
}

// enterRoom checks that the first roster of a server with slow links has the right roles.
func (m *restrictionModel) enterRoom() error {
	server := len(m.observers)
	if server == restrictionServerCount {
		return nil
	}
	m.degradeLinks(server, thinLink)
	defer m.degradeLinks(server, defaultLink)
	m.observers[server] = m.joinAs(server, fmt.Sprint("observer", server))
	time.Sleep(limits.ConvergenceTimeout)
	for _, resident := range m.residents {
		if err := verifyOnlyRole(resident, m.getExpectedRole(resident), m.observers[server]); err != nil {
			return errors.Join(errWrongRestriction, err)
		}
	}
	return nil
}

func (m *restrictionModel) getExpectedRole(resident *device) pb.StageRole {
	if m.isSilenced[resident.client.GetUserID()] {
		return roleSilenced
	}
	return roleSpeaker
}

// verifyDecisions waits until the last step has reached the room's servers and their mirrors.
func (m *restrictionModel) verifyDecisions() (failure error) {
	time.Sleep(3 * time.Second)
	for server, observer := range m.observers {
		for _, resident := range m.residents {
			if !m.isStopped[server] {
				failure = errors.Join(failure, verifyRole(resident, m.getExpectedRole(resident), observer)())
			}
		}
	}
	for _, guest := range m.guests {
		d, err := m.tryJoin(deviceOptions{server: guest.server, id: "probe", user: guest.user})
		if err == nil {
			d.hangUp()
		}
		if d.Close(); (getDenialCause(err) == denialBanned) != m.isBanned[guest.id] {
			failure = errors.Join(failure, fmt.Errorf("the join of %s has the error %w, and is_banned is %t", guest.name, err, m.isBanned[guest.id]))
		}
	}
	if failure != nil {
		return errors.Join(errWrongRestriction, failure)
	}
	return nil
}
