//go:build !amd64 || purego

package x25519

func computeInLanes(*Key, []Key) (computedCount int) { return 0 }
