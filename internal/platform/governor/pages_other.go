//go:build !linux

package governor

// UseHugePages leaves the page size to the system.
func UseHugePages() {}
