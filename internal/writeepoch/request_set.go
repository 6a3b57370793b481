package writeepoch

import "sync"

// RequestSet has the latest request IDs that were added to it. It is safe for concurrent use.
type RequestSet struct {
	mutex    sync.Mutex // guards requests
	requests boundedMap
}

// AddRequest adds the request ID of write, if it has one.
func (s *RequestSet) AddRequest(write Write) {
	if write.request == (Digest{}) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requests.raiseValue(write.request, 1)
}

// HasRequest reports whether the request ID of write was added.
func (s *RequestSet) HasRequest(write Write) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.requests.raiseValue(write.request, 0) > 0
}
