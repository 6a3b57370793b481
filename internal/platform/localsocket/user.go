package localsocket

import "os"

// User is a user ID of the operating system.
type User uint32

// IsPrivileged reports whether u is root or the user of this process.
func (u User) IsPrivileged() bool { return u == 0 || int(u) == os.Geteuid() }
