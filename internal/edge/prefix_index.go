package edge

// prefixIndex finds the sender of an abbreviated key reply. It is nil until a room gets the first, so that small calls
// pay nothing for it. The key includes the home server, because one user can make two of its own prefixes collide.
type prefixIndex map[memberPrefix]*member

type memberPrefix struct {
	home   *server
	prefix uint64
}

func (x prefixIndex) addMember(added *member) {
	if x != nil {
		x[memberPrefix{added.origin.server, added.prefix}] = added
	}
}

func (x prefixIndex) removeMember(removed *member) {
	if key := (memberPrefix{removed.origin.server, removed.prefix}); x[key] == removed {
		delete(x, key)
	}
}

// findMember returns nil if members has none of home with prefix.
func (x *prefixIndex) findMember(members memberTable, home *server, prefix uint64) *member {
	if *x == nil {
		*x = make(prefixIndex, len(members))
		for _, row := range members {
			x.addMember(row.member)
		}
	}
	return (*x)[memberPrefix{home, prefix}]
}
