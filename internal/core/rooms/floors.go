package rooms

import pb "github.com/rollcall/rollcall/proto/rollcall/v1"

// HasAnyFloor reports whether some user has the floor, in the call or not.
func (s *Stage) HasAnyFloor() bool {
	for listed := range s.loadGrants().List() {
		if s.FindGrant(pb.GrantKind_GRANT_KIND_FLOOR, listed.UserId) != nil {
			return true
		}
	}
	return false
}
