//go:build !linux

package cluster

import "syscall"

// getChildAttributes leaves a child in its parent's process group. Without a parent-death signal,
// that is what ends it when the terminal closes.
func getChildAttributes() *syscall.SysProcAttr { return nil }

func setTimerSlack() {}
