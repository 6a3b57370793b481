package node

import (
	"context"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/directory"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// directoryTimeout bounds ConfirmDirectory. A node that can install a directory reports it within two intervals of reports.
const directoryTimeout = 4 * time.Second

// ConfirmDirectory returns this node's directory, once a majority of the voters report its version and confirm this leader.
// The directory is not in the Raft log: a node sends it to each node that reports an older version.
func (l *Leadership) ConfirmDirectory(ctx context.Context) (*directory.Directory, error) {
	options := l.node.options
	for deadline := options.Clock.Now().Add(directoryTimeout); ; {
		if err := l.Confirm(); err != nil {
			return nil, err
		}
		current, hasMajority := options.Directory.Get(), make(chan bool, 1)
		err := l.node.call(l.ctx, func() error { hasMajority <- l.node.hasDirectoryMajority(current.GetVersion()); return nil })
		switch {
		case err != nil:
			return nil, ErrDeposed
		case <-hasMajority:
			return current, nil
		case options.Clock.Now() >= deadline:
			return nil, apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second,
				"a majority of the nodes have not installed directory version %d after %v; see their logs", current.GetVersion(), directoryTimeout)
		}
		if err := options.Clock.Sleep(ctx, tickInterval); err != nil {
			return nil, err
		}
	}
}

// hasDirectoryMajority reports whether a majority of the voters have version, which is this node's.
func (n *Node) hasDirectoryMajority(version uint64) bool {
	holderCount := n.countVoters(func(p *peer) bool { return p.report.DirectoryVersion == version })
	return holderCount+countTrue(n.findMember(n.options.Address).GetIsVoter()) > len(n.listVoters())/2
}
