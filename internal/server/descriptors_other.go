//go:build !unix

package server

// getDescriptorLimit returns zero where sockets and files do not share a limit.
func getDescriptorLimit() int { return 0 }
