// Package simserver simulates an OpenAI-compatible text-generation server.
//
// A Server has a fixed number of slots, paces its output by a CostModel, and
// generates simtext, which differs in every attempt and can be continued from
// any valid prefix. It runs on any net.Listener, also inside a synctest bubble.
package simserver

import (
	"cmp"
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/jsonwrite"
)

// Paths of the control endpoints, which stay available under every fault.
const (
	// FaultsPath accepts a PUT of Faults.
	FaultsPath = "/sim/faults"
	// StatusPath answers a GET with Status.
	StatusPath = "/sim/status"
)

const maxBodyBytes = 64 << 20

// Server is one simulated generation server. It is safe for concurrent use.
type Server struct {
	options    Options
	instanceID uint64
	modelJSON  []byte
	router     *http.ServeMux
	httpServer *http.Server
	slots      slotPool
	stepper    *stepper
	kvCache    kvCache

	generatedTokenCount atomic.Int64

	faults       atomic.Pointer[faultState]
	recoveryTime atomic.Pointer[time.Time]

	ctx    context.Context
	cancel context.CancelFunc
	// closeMutex orders attempts.Add before attempts.Wait.
	closeMutex sync.Mutex
	attempts   sync.WaitGroup
}

// New returns a Server. It starts no goroutine.
func New(options Options) (*Server, error) {
	options, err := resolveOptions(options)
	s := &Server{options: options, instanceID: rand.Uint64(), router: http.NewServeMux()}
	if err := errors.Join(err, s.SetFaults(options.Faults)); err != nil {
		return nil, fmt.Errorf("create simulated server: %w", err)
	}
	s.modelJSON, _ = json.Marshal(options.Model)
	s.slots.status.SlotCount, s.kvCache.capacity = options.SlotCount, options.KVTokenCount
	s.stepper = newStepper(s)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.httpServer = &http.Server{Handler: s, IdleTimeout: options.Quirks.IdleTimeout}
	s.router.HandleFunc("GET /health", s.handleHealth)
	s.router.HandleFunc("GET /v1/models", s.requireAPIKey(s.handleModels))
	s.router.HandleFunc("POST "+chatPath, s.requireAPIKey(s.handleGeneration))
	s.router.HandleFunc("POST /v1/completions", s.requireAPIKey(s.handleGeneration))
	s.router.HandleFunc("PUT "+FaultsPath, s.requireAPIKey(s.handleFaults))
	s.router.HandleFunc("GET "+StatusPath, s.requireAPIKey(s.handleStatus))
	s.registerEngineRoutes()
	return s, nil
}

// Serve accepts connections from listener until Close, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	if err := s.httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	s.router.ServeHTTP(writer, request)
}

// Close closes the listeners and connections of Serve and waits for all attempts to end.
func (s *Server) Close() error {
	s.closeMutex.Lock()
	s.cancel()
	s.closeMutex.Unlock()
	err := s.httpServer.Close()
	s.attempts.Wait()
	return err
}

// GetStatus returns the slot usage and counters.
func (s *Server) GetStatus() Status { return s.slots.getStatus() }

// registerAttempt returns false after Close.
func (s *Server) registerAttempt() bool {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.attempts.Add(1)
	return true
}

func (s *Server) requireAPIKey(handler http.HandlerFunc) http.HandlerFunc {
	if s.options.APIKey == "" {
		return handler
	}
	expected := []byte("Bearer " + s.options.APIKey)
	return func(writer http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), expected) != 1 {
			s.writeError(writer, http.StatusUnauthorized, "the Authorization header has no valid bearer key")
			return
		}
		handler(writer, request)
	}
}

// abortIfDown closes the connection of the calling handler.
func (s *Server) abortIfDown() {
	if s.wasDownSince(time.Now()) {
		panic(http.ErrAbortHandler)
	}
}

func (s *Server) handleHealth(writer http.ResponseWriter, _ *http.Request) {
	s.abortIfDown()
	if s.faults.Load().Unhealthy {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
}

func (s *Server) handleModels(writer http.ResponseWriter, _ *http.Request) {
	writeJSON(writer, http.StatusOK, fmt.Appendf(nil,
		`{"object":"list","data":[{"id":%s,"object":"model","created":0,"owned_by":%q,"max_model_len":%d,"root":%s}]}`,
		s.modelJSON, cmp.Or(s.options.Quirks.Engine, "lengthwise"), s.options.ContextLength,
		jsonwrite.Quote(s.options.Revision)))
}

func (s *Server) handleStatus(writer http.ResponseWriter, _ *http.Request) {
	body, _ := json.Marshal(s.GetStatus())
	writeJSON(writer, http.StatusOK, body)
}

func (s *Server) handleFaults(writer http.ResponseWriter, request *http.Request) {
	var faults Faults
	decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxBodyBytes))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(&faults)
	if err == nil {
		err = s.SetFaults(faults)
	}
	if err != nil {
		s.writeError(writer, http.StatusBadRequest, "set faults: "+err.Error())
	}
}

func (s *Server) handleGeneration(writer http.ResponseWriter, request *http.Request) {
	arrivalTime := time.Now()
	if s.wasDownSince(arrivalTime) || !s.registerAttempt() {
		panic(http.ErrAbortHandler)
	}
	defer s.attempts.Done()
	job, err := parseJob(writer, request, &s.options)
	switch errorStatus := s.faults.Load().ErrorStatus; {
	case errors.Is(err, errUnknownModel):
		s.writeError(writer, http.StatusNotFound, err.Error())
	case err != nil:
		s.writeError(writer, http.StatusBadRequest, err.Error())
	case errorStatus != 0:
		newAttempt(s, job, writer, request, arrivalTime).rejectRequest(OutcomeFault, errorStatus, "injected error")
	default:
		newAttempt(s, job, writer, request, arrivalTime).serveRequest()
	}
}

func (s *Server) writeError(writer http.ResponseWriter, status int, message string) {
	writeJSON(writer, status, encodeError(status, message, s.options.Quirks.FlatErrors))
}

func encodeError(status int, message string, flat bool) []byte {
	errorType := "invalid_request_error"
	if status >= http.StatusTooManyRequests {
		errorType = "server_error"
	}
	format := `{"error":{"message":%s,"type":%q,"param":null,"code":%d}}`
	if flat {
		format = `{"object":"error","message":%s,"type":%q,"param":null,"code":%d}`
	}
	messageJSON, _ := json.Marshal(message)
	return fmt.Appendf(nil, format, messageJSON, errorType, status)
}

func writeJSON(writer http.ResponseWriter, status int, body []byte) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_, _ = writer.Write(body) // The response ends here, so a disconnect needs no handling.
}
