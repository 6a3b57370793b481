//go:build !linux

package tcp

import "sync"

// eventQueue needs epoll. Elsewhere each connection keeps its goroutine.
type eventQueue struct{}

type worker struct{}

func startEventQueue() *eventQueue                          { return nil }
func (*eventQueue) addConnection(*Conn, *Registration) bool { return false }
func (*eventQueue) removeConnection(*Registration)          {}
func (*eventQueue) addMarker(*sync.WaitGroup)               {}
func (*eventQueue) close()                                  {}
func (*worker) run()                                        {}
