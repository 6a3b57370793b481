//go:build unix

package main

import "syscall"

// restrictNewFiles makes the files that libraries create, such as those of the database, private to the user.
func restrictNewFiles() { syscall.Umask(0o077) }
