package graph

import "github.com/rollcall/rollcall/internal/event"

const (
	// maxScanCacheSize bounds the encoded events that a load keeps in memory.
	maxScanCacheSize = 32 << 20
	// scanPageSize is how many bytes of events a scan reads at once.
	scanPageSize = 64 << 10
)

// scanner reads a room's control events for a job. It keeps the first pages, since a load reads most events
// three times. It returns no further event once the graph is unusable.
type scanner struct {
	graph *Graph
	// yield is called before each event.
	yield func()
	// pages is keyed by token.
	pages  map[string]scanPage
	events map[event.ID]*event.Event
	// readSize is the bytes of all pages that were read from the store.
	readSize int
}

type scanPage struct {
	events    []*event.Event
	nextToken []byte
}

func newScanner(g *Graph, yield func()) *scanner {
	return &scanner{graph: g, yield: yield, pages: make(map[string]scanPage), events: make(map[event.ID]*event.Event)}
}

func (s *scanner) findEvent(id event.ID) *event.Event {
	if !s.graph.isUsable() {
		return nil
	}
	if cached := s.events[id]; cached != nil {
		return cached
	}
	return s.graph.findStored(id)
}

// scanEvents is an iter.Seq.
func (s *scanner) scanEvents(visit func(*event.Event) bool) {
	for page := (scanPage{nextToken: []byte{}}); page.nextToken != nil && s.graph.isUsable(); {
		page = s.readPage(page.nextToken)
		for _, scanned := range page.events {
			s.yield()
			if !s.graph.isUsable() || !visit(scanned) {
				return
			}
		}
	}
}

func (s *scanner) readPage(token []byte) scanPage {
	page, isCached := s.pages[string(token)]
	if isCached {
		return page
	}
	var err error
	page.events, page.nextToken, err = s.graph.pool.options.Store.ListControlEvents(s.graph.hash, token, scanPageSize)
	s.graph.recordFailure(err)
	for _, read := range page.events {
		s.readSize += len(read.Signed.Body) + len(read.Signed.Signature)
	}
	if s.readSize < maxScanCacheSize {
		s.pages[string(token)] = page
		for _, read := range page.events {
			s.events[read.ID] = read
		}
	}
	return page
}
