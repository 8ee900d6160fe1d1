// Calls the official OpenAI SDK for tests/test_clients.py.
//
// Usage: node sdk_client.js OPERATION BODY_JSON
// Prints one JSON line per HTTP response, stream chunk, result or API error.
import OpenAI from "openai";

const print = (record) => console.log(JSON.stringify(record));

// Reads OPENAI_BASE_URL and OPENAI_API_KEY.
const client = new OpenAI({
  maxRetries: 10,
  fetch: async (url, options) => {
    const response = await fetch(url, options);
    print({ status: response.status });
    return response;
  },
});

const operations = {
  listModels: async () => (await client.models.list()).data,
  createCompletion: (body) => client.completions.create(body),
  // Sends requests on a pooled connection without retries, and returns their count.
  repeatCompletion: async (body) => {
    const requestCount = 100;
    for (let i = 0; i < requestCount; ++i) await client.completions.create(body, { maxRetries: 0 });
    return requestCount;
  },
  createChatCompletion: (body) => client.chat.completions.create(body),
  streamCompletion: async (body) => {
    const stream = await client.completions.create({ ...body, stream: true });
    for await (const chunk of stream) print({ chunk });
    return null;
  },
  streamChatCompletion: (body) =>
    client.chat.completions
      .stream(body)
      .on("chunk", (chunk) => print({ chunk }))
      .finalChatCompletion(),
};

const [operation, body] = process.argv.slice(2);
try {
  print({ result: await operations[operation](JSON.parse(body)) });
} catch (error) {
  if (!(error instanceof OpenAI.APIError)) throw error;
  print({ error: error.constructor.name, param: error.param });
}
