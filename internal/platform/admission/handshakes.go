package admission

import (
	"context"
	"slices"
	"sync"
)

// HandshakeLimiter bounds the running inbound handshakes of one listener. Its zero value is ready for use.
type HandshakeLimiter struct {
	mutex   sync.Mutex
	cancels []*context.CancelFunc // oldest first
}

// AdmitHandshake returns the context of a handshake, which finish ends. It cancels the oldest one if maxCount are
// running, so connections that stay silent cannot keep others out.
func (l *HandshakeLimiter) AdmitHandshake(ctx context.Context, maxCount int) (_ context.Context, finish func()) {
	ctx, cancel := context.WithCancel(ctx)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.cancels) >= maxCount {
		(*l.cancels[0])()
		l.cancels = slices.Delete(l.cancels, 0, 1)
	}
	l.cancels = append(l.cancels, &cancel)
	return ctx, func() {
		cancel()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.cancels = slices.DeleteFunc(l.cancels, func(other *context.CancelFunc) bool { return other == &cancel })
	}
}
