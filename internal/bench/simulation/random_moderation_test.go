package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

const convergenceTimeout = 10 * time.Second

// moderatedHistory runs rounds of random requests and faults in one room. All servers agree between two rounds.
type moderatedHistory struct {
	*fixture
	random *rand.Rand
	// users[0] is the creator.
	users       []roomUser
	state       roomValues
	devices     map[roomUser]*device
	deviceCount int
	// judgedRequests has the requests of all finished rounds, except those that were refused for good.
	judgedRequests []*roomRequest
	// hasDiskFaults adds the rounds of runDiskLoss and runDiskFault.
	hasDiskFaults bool
	// trace is printed after a failure.
	trace []string
}

func (h *moderatedHistory) addTrace(format string, arguments ...any) {
	h.trace = append(h.trace, time.Now().Format("04:05.000 ")+fmt.Sprintf(format, arguments...))
}

func (h *moderatedHistory) drawDuration(greatest time.Duration) time.Duration {
	return time.Duration(h.random.Int64N(int64(greatest)))
}

func (h *moderatedHistory) listJoinedUsers() []roomUser {
	return slices.DeleteFunc(slices.Clone(h.users), func(u roomUser) bool { return h.state[u.getMemberKey()] != memberJoined })
}

// newRoomRequest takes value only for requestLevel and requestJoinRule.
func newRoomRequest(kind requestKind, sender, target roomUser, value int64) *roomRequest {
	r := &roomRequest{kind: kind, sender: sender, target: target, key: target.getMemberKey()}
	switch kind {
	case requestLevel:
		r.key, r.value = target.getLevelKey(), value
	case requestJoinRule:
		r.key, r.value = joinRuleKey, value
	default:
		r.value = map[requestKind]int64{requestInvite: memberInvited, requestJoin: memberJoined, requestBan: memberBanned}[kind]
	}
	return r
}

// drawRequest favours requests that the state permits. Only the creator's own leave, in emptyRoom, targets the creator.
func (h *moderatedHistory) drawRequest() *roomRequest {
	for {
		indexes := h.random.Perm(len(h.users))
		sender, target := h.users[indexes[0]], h.users[indexes[1]]
		kind, value := requestKind(h.random.IntN(int(requestJoinRule)+1)), []int64{0, 50, 50, 75}[h.random.IntN(4)]
		switch kind {
		case requestJoin, requestLeave:
			sender = target
		case requestJoinRule:
			value = []int64{rulePublic, ruleInvite}[h.random.IntN(2)]
		}
		r := newRoomRequest(kind, sender, target, value)
		if target.name != creatorName && (!r.isForbiddenIn(h.state) || h.random.IntN(8) == 0) {
			return r
		}
	}
}

func (h *moderatedHistory) sendRequest(r *roomRequest) {
	ctx, cancel := context.WithTimeout(h.Context(), 15*time.Second)
	defer cancel()
	rooms, roomID, userID := h.newRoomClient(r.sender.server, r.sender.name), h.roomID, r.target.id
	var response interface{ GetReceipt() *pb.Receipt }
	r.sentAt = time.Now()
	switch r.kind {
	case requestUnban:
		_, r.err = rooms.UnbanUser(ctx, &pb.UnbanUserRequest{RoomId: roomID, UserId: userID})
	case requestInvite:
		_, r.err = rooms.InviteUser(ctx, &pb.InviteUserRequest{RoomId: roomID, UserId: userID})
	case requestJoin:
		_, r.err = rooms.JoinRoom(ctx, &pb.JoinRoomRequest{RoomId: roomID})
	case requestLeave:
		_, r.err = rooms.LeaveRoom(ctx, &pb.LeaveRoomRequest{RoomId: roomID})
	case requestKick:
		response, r.err = rooms.KickUser(ctx, &pb.KickUserRequest{RoomId: roomID, UserId: userID})
	case requestBan:
		response, r.err = rooms.BanUser(ctx, &pb.BanUserRequest{RoomId: roomID, UserId: userID})
	case requestLevel:
		response, r.err = rooms.SetPowerLevel(ctx, &pb.SetPowerLevelRequest{RoomId: roomID, UserId: userID, Level: r.value})
	case requestJoinRule:
		response, r.err = rooms.SetJoinRule(ctx, &pb.SetJoinRuleRequest{RoomId: roomID, JoinRule: pb.JoinRule(r.value)})
	}
	r.answeredAt = time.Now()
	r.isUnsaved = response != nil && len(response.GetReceipt().GetMissingMirrors()) > 0
}

// startRequests sends each request at a random time within spread, and returns a function that waits for the answers.
func (h *moderatedHistory) startRequests(requests []*roomRequest, spread time.Duration) (wait func()) {
	var group sync.WaitGroup
	for _, r := range requests {
		delay := h.drawDuration(spread)
		group.Go(func() {
			time.Sleep(delay)
			h.sendRequest(r)
		})
	}
	return func() {
		group.Wait()
		for _, r := range requests {
			h.addTrace("%v", r)
		}
	}
}

// requireRequests sends requests at about the same time, repeats those that fail as unavailable, and requires all to succeed.
func (h *moderatedHistory) requireRequests(requests ...*roomRequest) {
	h.waitUntil(convergenceTimeout, func() error {
		h.startRequests(requests, defaultRoundTrip)()
		requests = slices.DeleteFunc(requests, func(r *roomRequest) bool {
			if r.err == nil {
				h.state[r.key] = r.value
			} else if connect.CodeOf(r.err) != connect.CodeUnavailable {
				h.Fatal(r)
			}
			return r.err == nil
		})
		if len(requests) > 0 {
			return fmt.Errorf("failed requests: %v", requests)
		}
		return nil
	})
}

// readState returns the values that reader may see.
func (h *moderatedHistory) readState(reader roomUser) (roomValues, error) {
	room, err := h.newRoomClient(reader.server, reader.name).GetRoom(h.Context(), &pb.GetRoomRequest{RoomId: h.roomID})
	state := roomValues{joinRuleKey: int64(room.GetJoinRule())}
	for _, user := range h.users {
		state[user.getLevelKey()] = room.GetPowerLevels().GetUsers()[user.id]
		if !room.GetIsRestricted() {
			state[user.getMemberKey()] = memberAbsent
		}
	}
	for _, member := range room.GetMembers() {
		if member.GetMembership() != pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE {
			state[roomUser{id: member.GetUserId()}.getMemberKey()] = int64(member.GetMembership())
		}
	}
	return state, err
}

// finishRound waits for P3's limit, and judges the state that each member reads.
func (h *moderatedHistory) finishRound(requests []*roomRequest) {
	time.Sleep(convergenceTimeout)
	round := requestRound{before: h.state, requests: slices.DeleteFunc(requests, func(r *roomRequest) bool {
		return r.err != nil && slices.Contains([]connect.Code{connect.CodePermissionDenied, connect.CodeNotFound}, connect.CodeOf(r.err))
	})}
	h.judgedRequests = append(h.judgedRequests, round.requests...)
	for _, r := range round.requests {
		r.isRepetition = r.mayRepeatPendingWrite(h.judgedRequests)
	}
	var err error
	h.state, err = h.readState(h.users[0])
	h.requireNoError(err)
	h.addTrace("state: %v", h.state)
	h.requireNoError(round.verify(h.state))
	for _, user := range h.listJoinedUsers() {
		state, err := h.readState(user)
		for key, value := range state {
			if err != nil || value != h.state[key] {
				h.Fatalf("%s reads %d as the %s, with the error %v, and the creator reads %d", user.id, value, key, err, h.state[key])
			}
		}
	}
	h.verifyDevices(round)
}

// verifyDevices requires the devices of removed users to be locked out, and those that no request concerned to be unaffected.
func (h *moderatedHistory) verifyDevices(round requestRound) {
	var removed []*device
	for _, user := range h.users {
		d := h.devices[user]
		mayRemove := func(r *roomRequest) bool { return r.key == user.getMemberKey() && r.kind >= requestLeave }
		switch {
		case d == nil:
			continue
		case !slices.ContainsFunc(round.requests, mayRemove):
			if reasons := d.getObservations().endReasons; len(reasons) > 0 {
				h.Fatalf("device %s lost its membership with %v", d.id, reasons)
			}
			continue
		case d.GetState().Phase == client.Ended:
			removed = append(removed, d)
		case h.state[user.getMemberKey()] != memberJoined:
			h.Fatalf("device %s has the state %+v, although its user is not in the room", d.id, d.GetState())
		default:
			d.hangUp()
		}
		delete(h.devices, user)
	}
	time.Sleep(5 * time.Second) // With convergenceTimeout, this is P4's limit.
	members := slices.Collect(maps.Values(h.devices))
	senders := slices.DeleteFunc(slices.Clone(members), func(d *device) bool { return d.isListener })
	h.requireNoError(errors.Join(h.verifyRosters(members...), verifyMedia(senders, members)))
	for _, d := range removed {
		h.requireNoError(d.verifyLockout(senders...))
	}
}

// startSending turns a listener into a sender. Every settled member must decrypt its first frame and all later ones.
func (h *moderatedHistory) startSending() {
	for _, user := range h.users {
		d := h.devices[user]
		if d == nil || !d.isListener || h.random.IntN(2) == 0 {
			continue
		}
		h.addTrace("device %s becomes a sender", d.id)
		_, err := d.Update(h.Context(), true, nil)
		h.requireNoError(err)
		d.isListener = false
		h.waitUntil(convergenceTimeout, func() error {
			_, err := d.Encrypt(nil)
			return err
		})
		h.requireThroughout(time.Second, func() error { return verifyMedia([]*device{d}, slices.Collect(maps.Values(h.devices))) })
	}
}

func (h *moderatedHistory) addDevices() {
	for _, user := range h.listJoinedUsers() {
		if h.devices[user] == nil && h.random.IntN(2) == 0 {
			h.deviceCount++
			options := deviceOptions{server: user.server, user: user.name, id: fmt.Sprint(user.name, "-", h.deviceCount), isListener: h.random.IntN(2) == 0}
			h.addTrace("device %s joins", options.id)
			h.devices[user] = h.startDevice(options).waitJoined()
		}
	}
}

// endDevices hangs up every device, and may wait until the servers have unloaded the room.
func (h *moderatedHistory) endDevices() {
	for _, user := range h.users {
		if d := h.devices[user]; d != nil {
			d.hangUp()
		}
	}
	clear(h.devices)
	h.idle()
}

func (h *moderatedHistory) idle() {
	duration := []time.Duration{time.Second, 100 * time.Second, 4 * time.Minute}[h.random.IntN(3)]
	h.addTrace("idle for %v", duration)
	time.Sleep(duration)
}

// emptyRoom has all members leave together, and return together.
func (h *moderatedHistory) emptyRoom() {
	h.endDevices()
	h.requireRequests(newRoomRequest(requestJoinRule, h.users[0], h.users[0], rulePublic))
	time.Sleep(time.Second)
	members := h.listJoinedUsers()
	for _, kind := range []requestKind{requestLeave, requestJoin} {
		var requests []*roomRequest
		for _, user := range members {
			requests = append(requests, newRoomRequest(kind, user, user, 0))
		}
		h.requireRequests(requests...)
		h.idle()
	}
	h.finishRound(nil)
}

// cutServers cuts every node of the servers in first from every node of those in second.
func (h *moderatedHistory) cutServers(first, second []int) {
	for _, a := range first {
		for _, b := range second {
			for _, nodeA := range h.Servers[a].Nodes {
				for _, nodeB := range h.Servers[b].Nodes {
					h.Network.Cut(nodeA.Name, nodeB.Name)
				}
			}
		}
	}
}

func (h *moderatedHistory) cutFromOtherServers(server int) {
	h.addTrace("cut of server %d", server)
	h.cutServers([]int{server}, slices.DeleteFunc(h.random.Perm(len(h.Servers)), func(other int) bool { return other == server }))
}

// unloadRoom empties the call, and waits until no server has the room in memory.
func (h *moderatedHistory) unloadRoom() {
	h.endDevices()
	time.Sleep(4 * time.Minute)
}

// drawRemoteMember returns a joined user who is not on serverA.
func (h *moderatedHistory) drawRemoteMember() (member roomUser, isFound bool) {
	members := slices.DeleteFunc(h.listJoinedUsers(), func(u roomUser) bool { return u.server == serverA })
	if len(members) == 0 {
		return roomUser{}, false
	}
	return members[h.random.IntN(len(members))], true
}

// drawRemoteChange returns a permitted request of another server's member that changes a value which reader may see.
// One exists unless reader is on serverA, since the creator can change the join rule.
func (h *moderatedHistory) drawRemoteChange(reader roomUser) *roomRequest {
	for {
		r := h.drawRequest()
		isVisible := r.kind == requestLevel || r.kind == requestJoinRule || r.target == reader
		isRemote := r.sender.server != reader.server && h.state[r.sender.getMemberKey()] == memberJoined
		if isVisible && isRemote && !r.isForbiddenIn(h.state) && r.value != h.state[r.key] {
			return r
		}
	}
}

// runIdleCatchUp has a server miss a request while its room is unloaded. That server gets a read up to 500 ms before the
// cut heals. It must wait for its peers, and so answer with the state that all servers have at the end of the round.
func (h *moderatedHistory) runIdleCatchUp() {
	reader, isFound := h.drawRemoteMember()
	if !isFound {
		return
	}
	request := h.drawRemoteChange(reader)
	h.unloadRoom()
	h.cutFromOtherServers(reader.server)
	h.startRequests([]*roomRequest{request}, time.Second)()
	time.AfterFunc(h.drawDuration(500*time.Millisecond), h.Network.HealAll)
	firstState, err := h.readState(reader)
	h.finishRound([]*roomRequest{request})
	if h.state[reader.getMemberKey()] == memberJoined {
		h.requireNoError(err)
	}
	if value, isVisible := firstState[request.key]; err == nil && request.err == nil && isVisible && value != h.state[request.key] {
		h.Fatalf("%s first read %d as the %s of the unloaded room, expected %d", reader.id, value, request.key, h.state[request.key])
	}
}

// runIdleBan bans another server's member in an unloaded room, in half of the runs during a cut. That server is cut off
// before it is read, since a read would fetch a ban that nobody has sent.
func (h *moderatedHistory) runIdleBan() {
	target, isFound := h.drawRemoteMember()
	if !isFound {
		return
	}
	h.unloadRoom()
	if h.random.IntN(2) == 0 {
		h.cutFromOtherServers(target.server)
	}
	h.requireRequests(newRoomRequest(requestBan, h.users[0], target, 0))
	h.idle()
	h.Network.HealAll()
	time.Sleep(convergenceTimeout)
	h.cutFromOtherServers(target.server)
	if _, err := h.readState(target); connect.CodeOf(err) != connect.CodePermissionDenied {
		h.Fatalf("the read of the banned user %s returned the error %v, expected %v", target.id, err, connect.CodePermissionDenied)
	}
}

// runPartition sends requests on both sides of a partition.
func (h *moderatedHistory) runPartition(requests []*roomRequest, spread time.Duration) {
	servers := h.random.Perm(len(h.Servers))
	first := servers[:1+h.random.IntN(len(servers)-1)]
	h.addTrace("partition of %v", first)
	h.cutServers(first, servers[len(first):])
	time.Sleep(h.drawDuration(8 * time.Second))
	h.startRequests(requests, spread)()
	for _, r := range requests {
		if r.err == nil {
			r.side = map[bool]int{true: 1, false: 2}[slices.Contains(first, r.sender.server)]
		}
	}
	time.Sleep(h.drawDuration([]time.Duration{time.Second, 30 * time.Second, 2 * time.Minute}[h.random.IntN(3)]))
	h.addTrace("heal")
	h.Network.HealAll()
}

// runDiskLoss sends requests while a server of one node loses its disk.
func (h *moderatedHistory) runDiskLoss(server *Server, requests []*roomRequest, spread time.Duration) {
	defer h.startRequests(requests, spread)()
	time.Sleep(h.drawDuration(spread))
	h.addTrace("disk loss of %s", server.Name)
	server.CutPower()
	time.Sleep(h.drawDuration(5 * time.Second))
	h.requireNoError(errors.Join(server.WipeData(), server.Start()))
}

// runDiskFault sends requests while the disk of one of server's nodes hangs, is slow or fails.
func (h *moderatedHistory) runDiskFault(server int, requests []*roomRequest, spread time.Duration) {
	fault := diskFaults[h.random.IntN(len(diskFaults))]
	if fault.ReadDelay > 0 || fault.ReadError != nil {
		// A node reads a table only for a room that is neither loaded nor cached.
		h.endDevices()
		time.Sleep(2 * time.Minute)
		h.restartEachNode(server)
	}
	nodes := h.Servers[server].Nodes
	node := nodes[h.random.IntN(len(nodes))]
	h.addTrace("disk fault %+v of %s", fault, node.Name)
	endFault := node.BeginDiskFault(fault)
	defer h.startRequests(requests, spread)()
	time.Sleep(h.drawDuration(30 * time.Second))
	endFault()
}

func (h *moderatedHistory) runRound() {
	switch h.random.IntN(8) {
	case 0:
		h.emptyRoom()
	case 1, 2:
		h.endDevices()
	default:
		h.startSending()
		h.addDevices()
	}
	requests := make([]*roomRequest, 1+h.random.IntN(6))
	for index := range requests {
		requests[index] = h.drawRequest()
	}
	spread := []time.Duration{defaultRoundTrip, time.Second, 5 * time.Second}[h.random.IntN(3)]
	serverIndex := h.random.IntN(len(h.Servers))
	server, hasDiskFault := h.Servers[serverIndex], h.hasDiskFaults && h.random.IntN(3) > 0
	switch kind := h.random.IntN(6); {
	case hasDiskFault && len(server.Nodes) == 1:
		h.runDiskLoss(server, requests, spread)
	case hasDiskFault:
		h.runDiskFault(serverIndex, requests, spread)
	case kind == 0:
		h.startRequests(requests, spread)()
	case kind == 1:
		wait := h.startRequests(requests, spread)
		time.Sleep(h.drawDuration(spread))
		h.addTrace("power loss of %s", server.Name)
		server.CutPower()
		time.Sleep(h.drawDuration(20 * time.Second))
		h.requireNoError(server.Start())
		wait()
	case kind == 2:
		h.addTrace("short pauses of %s", server.Name)
		wait := h.startRequests(requests, spread)
		for range 3 + h.random.IntN(20) {
			h.requireNoError(server.Pause())
			time.Sleep(h.drawDuration(2 * time.Second))
			h.requireNoError(server.Resume())
			time.Sleep(h.drawDuration(time.Second))
		}
		wait()
	default:
		h.runPartition(requests, spread)
	}
	h.finishRound(requests)
}

func TestModerationSchedules(t *testing.T) { simulateModerationSeeds(t, 8, nil) }

func TestModerationDiskSchedules(t *testing.T) {
	slow.SkipIfShort(t)
	simulateModerationSeeds(t, 4, []int{3, 3})
}

// simulateModerationSeeds also draws disk faults if nodeCounts is not empty.
func simulateModerationSeeds(t *testing.T, roundCount int, nodeCounts []int) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(seed), 3))
			simulate(t, Options{Seed: seed, ServerCount: 3 + random.IntN(2), NodeCounts: nodeCounts, RoundTrip: defaultRoundTrip}, func(f *fixture) {
				h := &moderatedHistory{fixture: f, random: random, devices: map[roomUser]*device{}, hasDiskFaults: len(nodeCounts) > 0}
				defer func() {
					for _, line := range h.trace {
						if f.Failed() {
							f.Log(line)
						}
					}
				}()
				h.createUsers()
				for range roundCount {
					h.runRound()
				}
				if !h.hasDiskFaults {
					h.runIdleCatchUp()
					h.runIdleBan()
				}
			})
		})
	}
}

// createUsers makes a public room with its creator and two moderators, and three users who are not in it.
func (h *moderatedHistory) createUsers() {
	time.Sleep(time.Second) // The servers learn that all of them support the newest room version.
	h.createRoom()
	creator := roomUser{serverA, creatorName, h.formatUserID(serverA, creatorName)}
	h.users, h.state = []roomUser{creator}, roomValues{joinRuleKey: rulePublic, creator.getMemberKey(): memberJoined}
	for index := range 5 {
		server, name := h.random.IntN(len(h.Servers)), fmt.Sprint("user", index)
		user := roomUser{server, name, h.formatUserID(server, name)}
		h.users = append(h.users, user)
		if index < 2 {
			h.requireRequests(newRoomRequest(requestJoin, user, user, 0), newRoomRequest(requestLevel, creator, user, moderatorLevel))
		}
	}
	// These events fill more table blocks than a start reads.
	for index := 0; h.hasDiskFaults && index < 100; index++ {
		_, err := h.newRoomClient(serverA, creatorName).SetRoomName(h.Context(), &pb.SetRoomNameRequest{RoomId: h.roomID, Name: fmt.Sprint(index)})
		h.requireNoError(err)
		time.Sleep(200 * time.Millisecond)
	}
	h.finishRound(nil)
}
