// Package localsocket connects the processes of one machine through an abstract Unix socket. Such a socket has no
// file, so it needs no disk space, and neither a crash nor a copy of a directory leaves one behind. Only Linux has them.
package localsocket
