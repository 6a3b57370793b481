//go:build !linux

package tcp

import "sync"

// worker needs epoll. Elsewhere each connection keeps its goroutine.
type worker struct{}

func startWorker() *worker                              { return nil }
func (*worker) addConnection(*Conn, *Registration) bool { return false }
func (*worker) removeConnection(*Registration)          {}
func (*worker) addMarker(*sync.WaitGroup)               {}
func (*worker) close()                                  {}
func (*worker) run()                                    {}
