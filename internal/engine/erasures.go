package engine

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/retention"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

type erasureKey struct {
	origin string
	user   retention.UserHash
}

func getErasureKey(erasure *pb.Erasure) erasureKey {
	return erasureKey{erasure.Origin, retention.UserHash(erasure.UserHash)}
}

// erasureTable has every erasure for good, since a server that has not erased can send the events again.
type erasureTable struct {
	byKey map[erasureKey]*pb.Erasure
	// pending has a copy of each erasure that is not done, which is replaced whenever its work starts again.
	pending map[erasureKey]*pb.Erasure
	// latestBeforeMs is by origin. It spares new events the lookup.
	latestBeforeMs map[string]int64
}

func (e *Engine) loadErasures() error {
	e.erasures = erasureTable{byKey: make(map[erasureKey]*pb.Erasure), pending: make(map[erasureKey]*pb.Erasure), latestBeforeMs: make(map[string]int64)}
	erasures, err := e.options.Store.ListErasures()
	for _, erasure := range erasures {
		e.addErasure(erasure)
	}
	return err
}

// addErasure keeps a link to each server that has not confirmed.
func (e *Engine) addErasure(added *pb.Erasure) {
	key, table := getErasureKey(added), &e.erasures
	for _, name := range added.UnconfirmedServers {
		e.replication.RetainLink(e.ensurePeer(name).Peer)
	}
	for _, name := range table.byKey[key].GetUnconfirmedServers() {
		e.replication.ReleaseLink(e.ensurePeer(name).Peer)
	}
	table.byKey[key], table.latestBeforeMs[key.origin] = added, max(table.latestBeforeMs[key.origin], added.BeforeMs)
	if !added.IsDone {
		table.pending[key] = proto.CloneOf(added)
	}
}

// applyErasure starts an erasure, unless one that covers it is known. It reports whether it did.
func (e *Engine) applyErasure(requested *pb.Erasure) bool {
	if requested.BeforeMs <= e.erasures.byKey[getErasureKey(requested)].GetBeforeMs() {
		return false
	}
	erasure := proto.CloneOf(requested)
	for _, server := range e.options.Directory.Get().ListServers() {
		if erasure.Origin == e.options.ServerName && server.Name != e.options.ServerName && !server.IsRevoked {
			erasure.UnconfirmedServers = append(erasure.UnconfirmedServers, server.Name)
			e.sendErasureRequest(e.ensurePeer(server.Name), erasure)
		}
	}
	e.addErasure(erasure)
	e.getWrites().PutErasure(erasure)
	return true
}

func (e *Engine) commitErasure(requested *pb.Erasure) {
	if e.applyErasure(requested) {
		record := e.getLogRecord(proto.Size(requested))
		record.Erasures = append(record.Erasures, requested)
	}
}

// EraseUser starts the erasure of the local users userIDs. newestEventMs dates the newest of their stored events.
func (e *Engine) EraseUser(ctx context.Context, userIDs []string, newestEventMs int64) (*pb.Receipt, error) {
	return e.commitRequest(ctx, func() (*event.Event, error) {
		for _, userID := range userIDs {
			if event.GetServerName(userID) != e.options.ServerName {
				return nil, newInvalidArgumentError(fmt.Errorf("user %s is not a user of server %s; only the user's own server can erase", userID, e.options.ServerName))
			}
			if len(e.calls.ListDevices(userID)) > 0 {
				return nil, newInvalidArgumentError(fmt.Errorf("user %s is in a call; wait for its end, or suspend the user first", userID))
			}
		}
		for _, userID := range userIDs {
			key := erasureKey{e.options.ServerName, retention.HashUserID(userID)}
			beforeMs := max(e.options.Clock.WallTime().UnixMilli(), newestEventMs, e.erasures.byKey[key].GetBeforeMs()) + 1
			e.commitErasure(&pb.Erasure{Origin: key.origin, UserHash: key.user[:], BeforeMs: beforeMs})
		}
		return nil, nil
	})
}

// GetErasure combines the states of the erasures of userIDs.
func (e *Engine) GetErasure(ctx context.Context, userIDs []string) (response *pb.GetErasureResponse, err error) {
	err = e.await(ctx, func() error {
		var servers, unconfirmed []string
		for _, userID := range userIDs {
			if erasure := e.erasures.byKey[erasureKey{e.options.ServerName, retention.HashUserID(userID)}]; erasure != nil {
				servers = slices.Concat(servers, erasure.ConfirmedServers, erasure.UnconfirmedServers, []string{e.options.ServerName})
				if unconfirmed = append(unconfirmed, erasure.UnconfirmedServers...); !erasure.IsDone {
					unconfirmed = append(unconfirmed, e.options.ServerName)
				}
			}
		}
		response = &pb.GetErasureResponse{}
		slices.Sort(servers)
		for _, name := range slices.Compact(servers) {
			if slices.Contains(unconfirmed, name) {
				response.UnconfirmedServers = append(response.UnconfirmedServers, name)
			} else {
				response.ConfirmedServers = append(response.ConfirmedServers, name)
			}
		}
		if err := e.requireReady(); err != nil || len(servers) > 0 {
			return err
		}
		return apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "server %s has no erasure of user %s", e.options.ServerName, userIDs[0])
	})
	return response, err
}

// ListPendingErasures implements retention.Engine.
func (e *Engine) ListPendingErasures() (pending []*pb.Erasure, err error) {
	err = e.stage(func() error {
		for _, erasure := range e.erasures.pending {
			pending = append(pending, erasure)
		}
		return e.requireReady()
	})
	return pending, err
}

// FinishErasures implements retention.Engine.
func (e *Engine) FinishErasures(finished []*pb.Erasure) error {
	return e.update(func() error {
		for _, erasure := range finished {
			if key := getErasureKey(erasure); e.erasures.pending[key] == erasure {
				delete(e.erasures.pending, key)
				e.erasures.byKey[key].IsDone = true
				e.getWrites().PutErasure(e.erasures.byKey[key])
				e.confirmErasure(e.erasures.byKey[key])
			}
		}
		return nil
	})
}

// restartErasure follows the arrival of a call event, which an erasure may cover.
func (e *Engine) restartErasure(stored *event.Event) {
	if stored.Stream.Class != event.ClassCall || stored.Body.CreatedAtMs >= e.erasures.latestBeforeMs[stored.Stream.Origin] {
		return
	}
	key := erasureKey{stored.Stream.Origin, retention.HashUserID(stored.Body.Sender)}
	if erasure := e.erasures.byKey[key]; erasure != nil && stored.Body.CreatedAtMs < erasure.BeforeMs {
		erasure.IsDone = false
		e.erasures.pending[key] = proto.CloneOf(erasure)
		e.getWrites().PutErasure(erasure)
	}
}

func (e *Engine) sendErasureRequest(p *peer, erasure *pb.Erasure) {
	request := &pb.Erasure{UserHash: erasure.UserHash, BeforeMs: erasure.BeforeMs}
	e.replication.SendToPeer(p.Peer, &pb.ReplicationMessage{Body: &pb.ReplicationMessage_ErasureRequest{ErasureRequest: request}})
}

// repeatErasureRequests follows the start of a link.
func (e *Engine) repeatErasureRequests(p *peer) {
	for _, erasure := range e.erasures.byKey {
		if slices.Contains(erasure.UnconfirmedServers, p.Name) {
			e.sendErasureRequest(p, erasure)
		}
	}
}

func (e *Engine) confirmErasure(erasure *pb.Erasure) {
	if erasure.IsDone {
		confirmation := &pb.Erasure{UserHash: erasure.UserHash, BeforeMs: erasure.BeforeMs}
		e.replication.SendToPeer(e.ensurePeer(erasure.Origin).Peer, &pb.ReplicationMessage{Body: &pb.ReplicationMessage_ErasureConfirmation{ErasureConfirmation: confirmation}})
	}
}

// handleErasureRequest applies the request to the events that p has signed, and to no others.
func (e *Engine) handleErasureRequest(p *peer, request *pb.Erasure) {
	erasure := &pb.Erasure{Origin: p.Name, UserHash: request.UserHash, BeforeMs: request.BeforeMs}
	if e.recovery.HasReplayed() {
		e.commitErasure(erasure)
	} else {
		// Nothing may be logged before the mirrors are replayed.
		e.deferredErasures = append(e.deferredErasures, erasure)
	}
	if known := e.erasures.byKey[getErasureKey(erasure)]; known.GetBeforeMs() >= request.BeforeMs {
		e.confirmErasure(known)
	}
}

// commitDeferredErasures follows the replay of the mirrors.
func (e *Engine) commitDeferredErasures() {
	for _, erasure := range e.deferredErasures {
		e.handleErasureRequest(e.ensurePeer(erasure.Origin), erasure)
	}
	e.deferredErasures = nil
}

func (e *Engine) handleErasureConfirmation(p *peer, confirmation *pb.Erasure) {
	erasure := e.erasures.byKey[erasureKey{e.options.ServerName, retention.UserHash(confirmation.UserHash)}]
	index := slices.Index(erasure.GetUnconfirmedServers(), p.Name)
	if index < 0 || confirmation.BeforeMs < erasure.BeforeMs {
		return
	}
	erasure.UnconfirmedServers, erasure.ConfirmedServers = slices.Delete(erasure.UnconfirmedServers, index, index+1), append(erasure.ConfirmedServers, p.Name)
	e.replication.ReleaseLink(p.Peer)
	e.getWrites().PutErasure(erasure)
}

// handleErasureMessage validates a request or a confirmation.
func (in *inbound) handleErasureMessage(erasure *pb.Erasure, handle func(*peer, *pb.Erasure)) error {
	if len(erasure.UserHash) != len(retention.UserHash{}) || erasure.BeforeMs <= 0 {
		return fmt.Errorf("an erasure has a user_hash of %d bytes and before_ms %d, expected 32 bytes and a positive time", len(erasure.UserHash), erasure.BeforeMs)
	}
	return in.stage(func() error { handle(in.peer, erasure); return nil })
}
